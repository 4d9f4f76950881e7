# The status passed a file that would found another cluster

**Mended.** An independent test of the operator's tools grew the pool by editing every node's own file. There was no warning, and a cluster that was created from those files lost most forwards.

**Cause.** A node compared its file's settings with the policy, and not where the file would put addresses and subscribers.

**Fix.** It compares that too, and such a file founds no cluster if it would misplace a forward.

**Test.** `a_file_that_would_misplace_a_forward_is_told_apart_and_founds_nothing`.

**Cost.** Whoever edits the nodes' own files to change a pool is asked to refresh them.
