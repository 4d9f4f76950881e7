# After a rebuild under another name, no new node became a member of etcd

**Mended.** An independent test of the operator's tools found it. A dead member was then not replaced, and the next death stalled shards.

**Cause.** The attendant read `cluster.name` once, as its member started, and the old cluster's registrations stay in etcd.

**Fix.** The leader's attendant reads the name again when the node's file changes, and goes by it once that cluster has nodes.

**Test.** `the_members_follow_a_cluster_that_is_rebuilt_under_another_name`, in the lab's `etcd_members`.

**Cost.** One `stat` a second on one server.
