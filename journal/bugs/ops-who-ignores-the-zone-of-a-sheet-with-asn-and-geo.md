# `keel who --file` ignores the zone of a sheet with `asn` and `geo`

**Mended.**

**Found by** an independent test of the operator's tools: such a sheet of local times was read as UTC, and the wrong subscriber was `held`.

**Cause.** Any table with `timestamp`, `ip`, `asn` and `geo` was taken for a report of Shadowserver's, whose other columns are passed over.

**Fix.** It is read as a sheet if it has another column of a question, if `--note` names those columns, or if it has no `tag` or `infection` and a zone is given. A sheet refuses what it does not understand.

**Test.** `a_sheet_that_says_more_than_a_report_would_is_not_taken_for_one`.

**Cost.** None that can be measured.
