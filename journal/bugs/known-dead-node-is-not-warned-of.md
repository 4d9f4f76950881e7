# A dead node is not warned of

A reading of the manual found it, and an independent test showed it on `cd59793f`.

- **Seen.** Once the shards of a dead node had moved, no warning of `keel status` named it, unless it was a member of etcd. A script that watches `warnings` saw nothing.
- **Cause.** There was no such warning.
- **Fix.** One names every node that does not answer, unless it was drained or stopped by SIGTERM.
- **Test.** `summary::tests::a_node_that_does_not_answer_is_named_unless_it_was_drained_or_stopped`.
- **Cost.** None.
