# A stop leaves the log unfinished while the collector is down

**Mended.** It was in no release.

**Found by** an independent test of [the fix for slow collectors](disk-slow-collector-loses-its-queue-in-a-clean-stop.md). The stop gave up after 12.6 s. The collector still got the last blocks, when the nodes next started.

**Cause.** Each event now waits for 12 s before it goes to the disks, which is longer than a stop waits for the last.

**Fix.** A node that is finishing its log defers every event that it cannot deliver.

**Test.** `a_stop_puts_on_disk_all_that_a_dead_collector_is_owed`.

**Cost.** None.
