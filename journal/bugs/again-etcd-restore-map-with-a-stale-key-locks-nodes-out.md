# again-etcd-restore-map-with-a-stale-key-locks-nodes-out

## How it showed
Found by an independent test of the fixes to etcd's recovery. With no node running, `keel restore-map` was run with a retired key, which became the cluster's. A second run with the right one was refused, and no node could start.

## Cause
Without an answer from a node, the command went on only if etcd was not confirmed, and the first run had confirmed it.

## Fix
It also goes on if the cluster has another key than its file, every node is named with `--off`, and none takes a connection. The first run cannot be refused: a retired key looks like one that is newer than the snapshot.

## Test
`etcd_recovery::a_snapshot_from_before_the_key_was_replaced_lets_the_nodes_in` now gives the wrong key first, and again once the nodes run.

## Cost
None known.
