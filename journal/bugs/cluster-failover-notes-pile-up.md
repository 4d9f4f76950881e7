# cluster-failover-notes-pile-up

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

## Open again, for keys that no release writes
The count takes one key for each node, as before. But a node still reads its whole prefix in one request, so a pile that older builds left stops it, and so would any other. [The leads](leads-etcd.md) say why they are not skipped again.
The expected failure is `etcd-pile-of-stray-keys`. In one run, a node had not joined after 30 s, nor 15 s after the keys were deleted. It joined once etcd was compacted too.
