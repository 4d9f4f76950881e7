# cluster-shards-wholly-on-the-side-that-leaves

Open. No rule can mend it: it takes a new way for packets between the sides.

## How it showed

In the audit's `split_with_etcd_on_both_sides`, two nodes of four are cut from the others for 4 s. The four shards of 24 that have both copies on the side that leaves the routes stop for all that time. The episode's first limit was 2 s for any shard.

## Cause

The routers choose a node by a hash of the packet, and not by its shard. A node can forward a packet only if it reaches that shard's state, and the cut leaves no way between the sides for hand-offs or the log.

## Why no small fix exists

Take a shard *a* that lies wholly on side A, and a shard *b* wholly on side B. Both must be carried. These are all the things that the nodes can choose:

| Choice | What follows |
|---|---|
| Only A is in the routes, or only B | No packet of the other's shard reaches a node that has its flows |
| Both are, or they take turns | Each side drops its share of the other's packets. A flow needs both its directions to land on the right side, so [a quarter of the flows worked](cluster-partition-both-sides-stay.md), where five sixths do now |
| A starts *b* afresh | Its flows lose their mappings, and its ports can be given out twice. That breaks the first promises for the sake of time |
| A is sent *b*'s state | The only way is etcd, where both reach it, which is not made to hold a table of flows. The change of owner must wait for all of it |
| Shards are placed so that there is no such pair | Any two shards must then share a holder. With two copies, either one node holds every shard, or only three nodes hold any. A cluster would no longer grow with its nodes |

What is left is to change where packets go. The routers can [send each to its owner](../../docs/start/steering.md), which Keel supports, and then no shard stops. Or the nodes could hand packets off through the routers, as beacons go.
That would be a second data path, with its own filters, MTU and defence against floods, on links that outsiders reach. It is a new feature, and was not built.

Keel cannot tell where the next cut will fall, but an operator often can: no shard lies wholly in one zone, so none stops when one zone is cut from the rest.

## Test

`the_shards_that_lie_wholly_on_the_side_that_leaves_wait_there_for_the_network` in `keel-cluster` makes the audit's cut, and finds 20 shards of 24 carried.
A copy of the audit with the limit of 2 s goes on reporting a breach. [The check that replaced it](../third-review.md#replaced-tests) holds every other shard to 300 ms.

## Independent check

Each row holds. The last is the fact that pairs which all meet are a star or a triangle. It shows that no choice of routes or placement mends this, and not that nothing can: the second data path would.
The remark on zones said that any cut between them was spared. That is false of four zones cut two from two, and was corrected here and in the list of defects.
