# cluster-no-spare-tables

## How it showed

With 96 shards on four nodes, a survivor faulted in 60 to 120 MB during a failover. Not even the tables in use had been touched.

## Cause

A cluster with under half the nodes that its shards suggested was taken to be still in its founding, and its nodes' tables were capped. That never ended.

## Fix

There is no cap. It was there so that the first nodes of a large cluster would not prepare to hold every shard. Those now wait instead, until the expected number have registered or none has for a second, and then prepare
their whole share (`keel/src/node/founding.rs`). A node never waits if the cluster has a map.

## Test

`a_cluster_with_many_shards_for_each_worker_has_spare_tables` in `keel` was seen to fail without the fix. The tests of `node::founding` cover the wait, and `the_first_nodes_do_not_prepare_for_every_shard` has moved there.
The first case says mended: 0 MB more were touched in the failover.

## Cost

A new cluster with over 16 shards for each worker starts a second later. Its nodes take the memory for their real share from the start. Nodes that are started more than a second apart prepare more tables than
they end up with, as far as memory allows, and free them as the others join. No format changed.

## Independent check

The first case says mended. `the_first_nodes_do_not_prepare_for_every_shard` now holds only for nodes that register under a second apart, where the old one held for any. The old cap was the bug, and the cost is stated above.
