# cluster-map-told-slowly

## How it showed
In [a review of the fixes](../second-review.md). Among 12 nodes, one that does not hear from etcd learnt of a failover late if the policy had just changed, and its shards stalled meanwhile.

## Cause
A node writes no entry while its map is lower than a peer's, so it could not replace its dead backup until it had every entry of the change. Its peers told it slowly. All of them sent the same page at the same beat, so
eleven were no quicker than one. They went round the whole map, whatever it lacked. And for half a second three beats in four repeated the few entries that the two shared.

## Fix
`control/catch_up.rs`. A node sends the entries that it has learnt since the peer was last level with it, and each of the peer's partners begins at another place in those. The shared entries of a change are sent once, and
then take every other beat. One turn in four still goes round the whole map.

| Shards, with 3 copies | A node fails 100 ms after the change: before | Now | With no change, now |
|---|---|---|---|
| 48, the default | 170 to 230 ms | 60 ms | 30 ms |
| 240 | 640 to 790 ms | 80 ms | 40 ms |
| 1,200 | not measured | 560 ms | 90 ms |

Those are on a test's clock, until the node has replaced the failed one in all its shards. With 100 shards to a node it is still over 300 ms for the first 0.3 s after a change, since a heartbeat holds only a few entries.
It takes a node whose writes reach etcd while etcd's answers do not reach it; the promise of 300 ms is for nodes that reach etcd.

## Test
In keel-cluster, `policy::a_holder_that_does_not_hear_from_etcd_soon_learns_of_a_failover_just_after_a_change`, which was the expected failure, and
`the_peers_of_a_node_that_does_not_hear_from_etcd_each_tell_it_another_part_of_the_map`.

## Cost
None. Heartbeats are as large and as many as before.

## Independent check
By reading: every fourth turn still goes through the whole map, so a peer that lacks an older entry gets it from any one teller. The expected failure became a test unchanged. Nothing was found.
