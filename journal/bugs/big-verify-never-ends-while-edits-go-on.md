# `keel verify` never ends while edits go on

**Mended.**

- **Found by** an independent test with large tables.
- **What was seen.** With shards of two million records and an edit of the policy every two seconds, `keel verify` compared none, and blamed the copies.
- **Cause.** Each edit gives every shard a new epoch. A backup then forgot what it had compared and found, and the command asked for the whole table again.
- **Fix.** A backup keeps its findings for as long as it has the same owner and table, and the digests go round the same slots. The command keeps its pass until the owner changes, or a backup can no longer cover it.
- **Test.** `comparison::a_pass_and_what_it_has_found_outlast_new_epochs_with_the_same_holders`.
- **Cost.** None. No message changes.
