# Three commands left no entry in the audit log

**Mended.** A reading of the project's own records found that `keel grant`, `restore-map` and `resume-etcd` told no node of themselves.

**Cause.** Each may run while the cluster does not, and so had no client.

**Fix.** Each looks for the nodes, and warns if none takes the entry. `keel upgrade migrate` still leaves none, since every node is stopped.

**Test.** `no_command_denies_a_trial_that_a_restored_etcd_has_lost` looks for the first two. No test looks for the third.

**Cost.** Up to a few seconds, if no node answers.
