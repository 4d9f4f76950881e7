# An old session that is given an address inherits its flows

**Mended.**

**Found by** an independent test of features in combination: an hour-old session got an address with no Stop before it, and the last customer's flow and PCP mapping stayed open.

**Cause.** The time at which the session began was taken for that at which the address changed hands.

**Fix.** The address cannot have changed hands before the known session's last report, whose time the record now has. What has been silent since then ends.

**Test.** `a_new_account_ends_what_was_silent_at_the_last_ones_last_report_however_old_its_session_is`. It failed before.

**Cost.** The time takes spare bits of the record, from format 17 on. If the known session was in fact reported for a dead line, the next customer loses flows that have been idle since.
