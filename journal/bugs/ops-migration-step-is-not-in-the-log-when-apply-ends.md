# A layout is not in the log when `keel apply` ends

**Mended.**

**Found by** an independent test of the operator's tools. Just after `keel apply` has put a layout in force, `keel who` proves that its subscribers have no port.

**How it shows.** No fault. A script runs steps 1 and 2 of the migration as the manual types them, for five prefixes.

- Expected: 198.18.8.7:63520-65535 for the first prefix's last subscriber, and so on; or `gap`.
- Got: "100.64.0.255 had no port at ... The log is whole for that time", with exit status 3, while the appliance has it on those ports. The log says the same of that moment for good.

**Cause.** `run` in keel-cgnat/src/node/runs.rs looks for runs to log every half second, and `Tending::begin` (keel-functions/src/block_log/runs.rs) dates each by when it gets to it. `keel apply` does not wait for that, and a checkpoint counts the log as whole while runs are left to tend.

**Fix.** A node counts the runs that have not had their turn under the present policy among its `records_to_convert`, and `keel apply` waits for those whenever there is a log. A run that must wait for another subscriber's block is not counted once a pass has found that. To withhold checkpoints would not have done: the run is dated when it is logged, so the answer would have been the same a moment later.

**Test.** `runs_are_due_until_a_pass_by_the_same_policy_has_taken_none_of_their_shard_further`, and the lab's `who_names_a_layouts_subscribers_as_soon_as_apply_has_ended`.

**Cost.** With a log, each change asks the nodes for their status once more, and one that changes a layout takes up to half a second longer.
