# The last node to finish its log has no second disk

**Mended.**

**Found by** the lab's `a_stop_puts_on_disk_all_that_a_dead_collector_is_owed`, on crowded CPUs. Two nodes exited, and the third said that the logs may be unfinished.

**Cause.** In a stop of the whole cluster, each node exited as soon as its own shards had no event left. Another's may wait for eight seconds more, and then need two disks.

**Fix.** A node that has finished stays until no peer says that it is still finishing, for ten seconds at most.

**Test.** `nodes_that_have_finished_their_logs_stay_for_one_that_has_not`.

**Cost.** All nodes take as long as the slowest. A new request, which 0.3.0 does not answer.
