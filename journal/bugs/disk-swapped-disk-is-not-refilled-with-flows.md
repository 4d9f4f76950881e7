# A disk that is swapped under a running node gets no flows back

**Mended** for flows. Open for the files `owed-to-collector-*`, whose twin is still asked only when it has restarted.

**Found by** an independent test of the log's disks and collectors. Its folder of flows stayed empty, with no warning.

**Cause.** The folder was read once in a run, and a twin was asked about settled segments only when it had restarted.

**Fix.** Every 20 s a node checks that its files are there and whole, and asks its twins about all of them.

**Test.** `a_disk_that_loses_its_segments_while_its_node_runs_is_refilled`.

**Cost.** One `stat` and one name in a request for each segment, every 20 s.
