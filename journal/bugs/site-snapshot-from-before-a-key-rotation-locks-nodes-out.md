# site-snapshot-from-before-a-key-rotation-locks-nodes-out

## How it showed
Found by an independent test of a site's procedures. With no node running, `keel restore-map` succeeded, and every node then refused the only key that was left.

## Cause
A starting node goes by the fingerprints in the cluster spec and the registrations, which were the snapshot's. Running nodes would have written newer ones back.

## Fix
If no node answers, which takes `--off` for each, `restore-map` puts its own file's fingerprints in both. Refusing would have left no way on, since the old key is deleted.

## Test
`etcd_recovery::a_snapshot_from_before_the_key_was_replaced_lets_the_nodes_in`.

## Cost
The operator's key is taken on trust, as `--off` is. After a run with the wrong one, etcd has to be restored again.

This fix was changed after [again-etcd-restore-map-with-a-stale-key-locks-nodes-out](again-etcd-restore-map-with-a-stale-key-locks-nodes-out.md).
