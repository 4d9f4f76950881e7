# An unrelated edit turned PCP on again

**Mended.** An independent test of the operator's tools turned PCP off by `keel apply`. `keel policy show` still printed `[pcp]`, the next exclusion stored it, and a stranger got in by a new mapping.

**Cause.** An edit was made by printing a node's file and reading it again. Printing kept every table of the file that the policy lacked, and a policy without PCP has no `pcp`.

**Fix.** Edits, rollbacks and undoings go from the stored policy to a plan with no file between. Printing drops each section that the file's own policy has. See [0540](../0540-the-stored-policy-is-the-only-truth.md).

**Test.** `a_section_that_the_policy_has_lost_is_not_shown_from_the_nodes_file`, and `after_any_changes_the_file_that_is_shown_starts_a_node_and_founds_the_same_cluster`.

**Cost.** Nothing.
