# A rollback after a restore keeps the edited rest

An independent test of upgrades found it. It took a snapshot after `keel upgrade finish`, applied a node's file with a lower `nat.port_rest_s` and another timeout, and restored etcd.
`keel policy rollback` then reported a rollback to the earlier version, but put back only the timeout.

**Cause.** [The note of the former rest](core-lost-shard-rests-by-an-old-policy.md) was only in etcd. Without it the version was read with the file's rest, and the command refused only if nothing else differed.

**A first fix** refused such a rollback. But a trial has to be undone in any case, and so still took the rest of some node's file.

**Fix.** The note is now `former_rest` in the policy's `origin`, and each version passes it on. The nodes keep the policy, so a restore or a wipe brings the note back with it. The key in etcd is gone.

The refusal went too, and had to come back. An independent test of the fix deleted the policy while no node ran, so that it was stored again from a file, with no `origin`. A rollback then took the file's rest in silence. `no_rollback_is_made_to_a_version_whose_rest_is_lost` covers that.
With junk in the key, `keel apply` noted the file's rest as the former one, so it now notes only a rest that a node has told it. At first it noted none whenever it replaced a policy, and a second independent test found rollbacks refused needlessly. Both were checked only by those tests' scripts.

**Test.** `policy_history::a_version_of_format_14_keeps_its_rest_through_a_restore`. It replaces the test of the refusal, and demands the right rest in its place.

**Cost.** One field in format 15.
