# A trial that brought RADIUS was never undone

**Mended.** An independent test of the operator's tools set `subscribers.max_sessions` on trial, with a bad rule, and restarted the nodes with `[radius]`. The rule stayed for good, and every rollback and edit failed.

**Cause.** The way back was checked as a node's file, and a file with `[radius]` needs that setting.

**Fix.** The way back is a plan of the old version alone ([0540](../0540-the-stored-policy-is-the-only-truth.md)). The opposite case is a setting that the old version needs, such as `log.directory`: a node that lacks it does not start during the trial.

**Test.** `radius_in_a_nodes_file_does_not_keep_the_policy_from_going_back_to_no_sessions`, and `no_node_starts_that_could_not_follow_when_a_trial_is_undone`.

**Cost.** After such an undoing the nodes answer no accounting message, and say why.
