# A further collector falls behind with no warning

**Mended in part.** `keel status` warns while it is behind. Still open: what retention deletes meanwhile is not named afterwards.

**Found by** an independent test of the log's disks and collectors. It lacked tens of thousands of events that were over a minute old.

**Cause.** Only a write that waited for 2 s drew a warning, and each delivery ended that.

**Fix.** A separate warning stands while it takes over 20 s to send what the disk had.

**Test.** `a_collector_is_warned_of_for_as_long_as_it_is_behind`.

**Cost.** None.
