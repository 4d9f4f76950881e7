# A planned stop of all nodes lost the log's last events

**Found by** an operator's week of work by the manual: 91 of 3,208 and 208 of 2,439 subscribers that had got answers were in no log, and `keel who` had a gap of up to ten seconds. With traffic stopped 15 s earlier, none was missing.

**Cause.** A node that found every other one leaving too exited at once. Events wait a quarter of a second for the disks, and nobody was left to report them again.

**Fix.** It first refuses new flows, writes a checkpoint late enough to prove the last of them, and waits for its backlog, for at most ten seconds. Test: `nodes_that_are_all_stopped_under_churn_log_the_last_ports_first`.

Waiting alone would not do: the flows that opened during the wait would be the ones lost.
