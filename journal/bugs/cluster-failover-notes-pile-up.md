# cluster-failover-notes-pile-up

**Mended.**

## How it showed
With 100,000 to 400,000 past failovers, no node could start and no shard could move.

## Cause
Each eviction left a key, so that its several reporters counted it once. Every node read them all, again after each error, and kept them in memory.

## Fix
There is one key for each node, with its last eviction. A reporter writes it only if that is earlier than its own, so the key's version is the count (`Etcd::count`).
The range of the old keys is neither read nor watched, so a pile that exists does no harm; docs/etcd-recovery.md says how to delete it.

## Test
`failover_count::evictions_take_one_key_for_each_node_and_older_notes_are_never_read`, which fails with `variants/broken/etcd-old-notes-read.edit`. The case, with its 400,000 keys, says `mended`.
Since 0.2.0, which migrates no cluster from before format 13, the old notes are no longer skipped, and that variant is gone.

## Cost
The layout in etcd changed, and old notes are not counted. Each member is watched with two streams instead of one. A transaction has room for one operation less.

## Independent check
The code was read against this account, and its test was run again, as was the case. Nothing was found. No other way to the bug was tried.

## Again, for keys that no release writes
A node still read its whole prefix in one request, so a pile that older builds left stopped it, and so would any other. In one run, a node had not joined after 30 s.

That request now has a limit of 5,000 keys. If there are more, Keel's own nine ranges are read at the same revision. A stray key among few is thus still named, and the usual read is still one round trip.
[A transaction](leads-etcd.md) was not used, since a full etcd refuses it. etcd still counts the pile for each whole read, so several million keys, or a pile among the numbered keys themselves, would be too slow.

The test is `etcd_damaged::a_pile_of_stray_keys_is_read_around`.
