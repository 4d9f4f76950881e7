# `keel policy show` printed a file that could not start a node

**Mended.** An independent test of disks and restores removed `subscribers.max_sessions` from another node, and refreshed the file of one with `[radius]`. That node did not come back from its restart.

**Cause.** A file with `[radius]` and no room for sessions was refused, though a node ignores its file's policy.

**Fix.** In a file that `keel policy show` made, that is a warning. A file that was written by hand is still refused. The command also reads what it prints, and warns if the node could not start with it.

**Test.** `radius_in_a_nodes_file_does_not_keep_the_policy_from_going_back_to_no_sessions`, and `after_any_changes_the_file_that_is_shown_starts_a_node_and_founds_the_same_cluster`.

**Cost.** Nothing.
