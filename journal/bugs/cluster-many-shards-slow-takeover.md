# cluster-many-shards-slow-takeover

## How it showed

With 4,096 shards on four nodes, a kill stopped flows for 1 to 2.4 s, and nothing had warned of it.

## Cause

Each shard that the dead node held needs a rewrite of its own, and etcd makes them one after another. Nothing bounded how many a node holds.

## Fix

The setting is refused. To meet 300 ms with it would take another layout of the map, and was not tried.

`cluster.shards` is fixed for good, and one node's file does not say how many nodes there will be. So it is refused where both are known (`keel/src/config/shard_limit.rs`):

- **A new cluster does not start** with over 200 copies of shards for each node. Its nodes log the setting, its value, the most that would do and the number of nodes that it would take, and wait.
- `keel init` refuses such a `--shards`, and its default stays within the limit. `keel check-config` says how many nodes are needed.
- A cluster in service is not stopped. If it was founded earlier, or has lost nodes, `keel status` warns of each node that holds over 256.

The limit comes from kills among four nodes that shared four CPUs of a busy machine. The figures count tenths of a second in which packets were lost, so they err upwards.

| Shards | Copies on each node | Outage, s |
|---|---|---|
| 72 | 36 | 0.2, 0.2 |
| 400 | 200 | 0.2, 0.2 |
| 800 | 400 | 0.5, 0.4, 0.5 |

## Test

These, in `keel`, were seen to fail without the fix:
- `a_mistake_is_named_and_writes_nothing` and `shards_follow_the_workers_and_fit_the_pool`, which each gained a line
- `warns_when_a_node_has_come_to_hold_more_shards_than_can_be_taken_over_in_time`

`a_new_cluster_does_not_start_with_more_shards_than_can_be_taken_over_in_time` is of new code, and could not be run without it.

The first case can no longer give a verdict, because its cluster is refused. Started with its settings, the nodes log "`cluster.shards` is 4096, and among 4 nodes a takeover of so many would take over 300 ms; set it to 400 or less, or have 41 nodes".

## Cost

A cluster cannot be founded with more than 100 shards for each of its first nodes, or 66 with three copies. Beyond eight workers, a node has fewer than a dozen for each. No format changed.

The limit is for the failure of one node. A zone of many nodes that are all near it needs that many times more rewrites, which was not measured.

## Independent check

`keel init` makes files for 3 and for 48 nodes, with 1 and with 16 workers. A search of the examples, documents and tests found no count of shards that is refused.
Four nodes founded a cluster at the limit, with 400 shards. After all were killed, three of them started and served, though three could not have founded it. The shards stayed closed, as they must when every copy is lost.
The two tests of `keel init` only gained a line.

A later check found that drains and uneven zones [get round the limit](../first-cases.md#the-carry-over-of-cluster-many-shards-slow-takeover). That is [partly mended](cluster-shard-limit-got-round.md).
