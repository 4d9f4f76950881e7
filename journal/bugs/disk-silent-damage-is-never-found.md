# Damage that changes neither size nor date is never found

**Mended.**

**Found by** an independent reading of the manual, which admitted it. Both copies of an hour could rot in turn, with no warning.

**Cause.** The scrub's proof that an hour is on two disks stood for as long as the files' sizes and dates did.

**Fix.** A proof lapses after 30 days. Each pass reads one such hour again, unless a node is away.

**Test.** `damage_that_changes_neither_size_nor_date_is_mended_once_its_proof_has_lapsed`.

**Cost.** Each node reads its log, and has its second copy read, once a month. By arithmetic, passes that are ten minutes apart keep up with 180 days of log, and a longer one is read less often. After an upgrade every proof has lapsed.
