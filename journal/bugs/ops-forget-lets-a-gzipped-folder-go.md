# `keel forget --folder` lets a compressed folder go unread

**Mended.**

**Found by** an independent test of the operator's tools. It said that the folder could be taken away, though it had the last copy of a quarter of the log.

**Cause.** A listing passes over names that it does not know, and the guard against an empty folder counted hours and not files.

**Fix.** It refuses a folder with any compressed file, and says to unpack it. The guard counts files.

**Test.** `a_folder_is_not_salvaged_unless_it_and_two_disks_can_be_read`.

**Cost.** None.
