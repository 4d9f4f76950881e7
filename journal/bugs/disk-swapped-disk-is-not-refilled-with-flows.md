# A disk that is swapped under a running node gets no flows back

**Mended.**

**Found by** an independent test of the log's disks and collectors. Its folder of flows stayed empty, with no warning.

**Cause.** The folder was read once in a run, and a twin was asked about settled segments only when it had restarted.

**Fix.** Every 20 s a node checks that its files are there and whole, and asks its twins about all of them.

The twin of the files `owed-to-collector-*` was likewise asked only when it had restarted. It is now also asked when [the chronicle](../0630-a-chronicle-beside-the-log.md) says that its disk was swapped. To ask every 20 s would not do: a twin that has delivered its files lacks them too, and would be sent them for ever.

**Test.** `a_disk_that_loses_its_segments_while_its_node_runs_is_refilled`, `what_the_collector_is_owed_is_copied_again_just_when_its_other_copy_is_lost`.

**Cost.** One `stat` and one name in a request for each segment, every 20 s.
