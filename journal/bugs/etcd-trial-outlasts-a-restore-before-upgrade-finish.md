# A trial outlasts a restore of etcd, before `keel upgrade finish`

- **Found by** an independent test of the operator's tools.
- **How it showed.** After `keel restore-map`, `keel policy rollback` failed with "etcd has no version 2". If the nodes were then restarted in turn, the trial was never undone.
- **Cause.** [The earlier fix](again-etcd-trial-stays-after-a-wipe-before-upgrade-finish.md) wrote that version back only when the trial's time was up. Until then it was only in the nodes' memory.
- **Fix.** Throughout a trial, each node writes it back as soon as etcd lacks it.
- **Test.** `etcd_recovery::a_trial_can_be_rolled_back_although_etcd_has_lost_the_version_before_it`.
- **Cost.** During a trial, each node reads the history's keys four times a second.
