# After a restore, `keel policy confirm` denied the trial

**Mended.** An independent test of disks and restores restored etcd during a trial. The command said that no change waited, and the nodes later undid it.

**Cause.** It read only etcd, as did `rollback` and `history`.

**Fix.** All three first ask the nodes for their version, and say to run `keel restore-map` if etcd's is older.

**Test.** `no_command_denies_a_trial_that_a_restored_etcd_has_lost`.

**Cost.** One more question to each node.
