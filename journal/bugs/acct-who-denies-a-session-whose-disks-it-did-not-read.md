# `keel who` denies a session whose disks it did not read

**Mended.**

**Found by** an independent test of accounting: with both of a session's disks stopped, it said that RADIUS had reported no session.

**Cause.** The failures of the search for accounts were thrown away, for nodes and for an archive's folders.

**Fix.** They are named in the answer, and by `keel subscriber`. With more than one, a rival's messages may be unread, so nothing is proved.

**Test.** `folders_whose_accounts_cannot_be_read_are_named_and_two_leave_no_proof`.

**Cost.** While two nodes are down, `keel who` gives only candidates.
