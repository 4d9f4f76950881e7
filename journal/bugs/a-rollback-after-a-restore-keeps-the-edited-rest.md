# A rollback after a restore keeps the edited rest

An independent test of upgrades found it. It took a snapshot after `keel upgrade finish`, applied a node's file with a lower `nat.port_rest_s` and another timeout, and restored etcd.
`keel policy rollback` then reported a rollback to the earlier version, but put back only the timeout.

**Cause.** [The note of the former rest](core-lost-shard-rests-by-an-old-policy.md) is only in etcd. Without it the version was read with the file's rest, and the command refused only if nothing else differed.

**Fix.** The value is gone, so a rollback to such a version is refused, named or not, with the way to apply it by hand. `keel policy show` warns that it shows the file's.
A trial is still undone, since the nodes would do that anyway, and the command says which rest it takes. A node that undoes one takes its own file's.

**Test.** `policy_history::no_rollback_is_made_to_a_version_whose_rest_a_restore_has_lost`.

**Cost.** After such a restore, a return to a version from before the upgrade takes `keel apply`, even if the rest was never changed.
