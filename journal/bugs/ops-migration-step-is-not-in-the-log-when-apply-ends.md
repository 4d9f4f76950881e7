# A layout is not in the log when `keel apply` ends

**Open.**

**Found by** an independent test of the operator's tools. Just after `keel apply` has put a layout in force, `keel who` proves that its subscribers have no port.

**How it shows.** No fault. A script runs steps 1 and 2 of the migration as the manual types them, for five prefixes.

- Expected: 198.18.8.7:63520-65535 for the first prefix's last subscriber, and so on; or `gap`.
- Got: "100.64.0.255 had no port at ... The log is whole for that time", with exit status 3, while the appliance has it on those ports. The log says the same of that moment for good.

**Cause**, by reading. `run` in keel-cgnat/src/node/runs.rs looks for runs to log every half second, and `Tending::begin` (keel-functions/src/block_log/runs.rs) dates each by when it gets to it. `keel apply` does not wait for that, and a checkpoint counts the log as whole while runs are left to tend.

**Test.** `ops-migration-step-is-not-in-the-log-when-apply-ends`, which is expected to fail, in `open-bugs/cases`.
