# `keel apply` passed over `nat.port_rest_s` in silence

**Mended**, with what this calls open: a shard's entry now keeps its longest rest (`a_lost_shard_keeps_the_old_rest_though_every_node_has_restarted`).

**Found by** an independent record of clients' traffic under faults. One `keel apply` raised `nat.port_rest_s` from 1 to 120, and changed a quota. Two nodes then crashed. Their shards opened after 1 s, 41 to 49 ports went to other subscribers, and those got the old flows' answers.

**A wrong guess.** The control thread is told the rest only as it starts, so it was told with each policy too. That changed nothing, and was taken out.

**Cause.** The rest is no part of the policy. It takes a restart of each node, as the manual says, so the shards rested for the time in force. But `keel policy show` prints it among the policy's settings, and `keel apply` spoke of "other settings" only if nothing else had changed.

**A first fix** only had the command name each setting of those sections that it does not apply. The ports still rested for the wrong time.

**Fix.** From format 15 the rest is in the policy, and the control thread is told it with each version. Release 0.2.0 refuses a policy with a field that it does not know. So a file's policy lacks the rest, and it is added in just two places, which both know the format: the founding of a cluster, and `keel apply`.
Every other way to a stored policy, such as the undoing of a trial, has it only if the version before had. A version without it means the node's file.

**Tests.** `the_rest_of_ports_is_in_the_policy_from_format_15_on` in `keel-cgnat`; in the lab, `lost_shards::after_the_rest_was_raised_by_apply`.

**Cost.** An edit and a restart no longer change the rest. The first `keel apply` after an upgrade makes a new version even if the file is unchanged. Before `keel upgrade finish` the command still only says that the rest is not applied.

**A bug that this fix caused.** An independent test of it edited the rest in the node's own file after an upgrade, applied it, and rolled back. The earlier version has no rest, so the command gave it the edited one, took it for the same settings, and restored the version before that.
Nothing stored said what the nodes had started with. To ask a node at the rollback would be too late, since it may have restarted with the edited file.
So the first `keel apply` that stores a rest asks the nodes for theirs, and notes the longest in its version's `origin`. Every earlier version is read with that, by rollbacks, trials and `keel policy`. A rollback before that apply leaves the rest to the nodes' files.
At first that note was a key of its own, which [a restore lost](a-rollback-after-a-restore-keeps-the-edited-rest.md). Format 15 adds `rest` to a node's status. The test is `policy_history::a_version_of_format_14_keeps_the_rest_that_was_in_force`.

The same test lowered the rest and then lost a shard, whose resting ports were given out after the new rest. What they had begun with is lost with the shard, and 0.2.0 does the same after a restart.
Each node now notes when the longer rest is over, counted from when it saw the change, and a lost shard stays closed until then. The node that founds the shard again has often just restarted, so format 15's heartbeats carry the seconds that are left.
Only a node's own count is sent: one that went round would grow with each hop's delay. The test is `exposure::a_shard_that_is_lost_after_the_rest_was_lowered_…`. It costs a byte in each heartbeat, and a lowered rest no longer opens a lost shard sooner until the old one has passed.

**Still open.** If every node restarts in that time, none knows: `open_bug_a_lost_shard_keeps_the_old_rest_though_every_node_has_restarted`. The old rest and the date of the change would have to be read from etcd's history, by calendars that may be wrong after a blackout.
