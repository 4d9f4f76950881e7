# cluster-partition-without-beacons

**What is left was not mended.** It has no expected failure any more: `without_beacons_or_etcd_a_side_stays_in_the_routes_and_keeps_its_shards` pins today's behaviour.

## How it showed

By reading, as what [the beacons](cluster-survivors-leave-the-routes.md) left open. Both sides of a partition stayed in the routes if no router carried beacons between them, or if the nodes had `[bgp]` and the inside routers no `keel steer`.

## Cause

The routers were the only way from one side to the other. And a node took `[bgp]`, which steers only packets from outside, to mean that those from inside are steered too.

## Fix

- **Both sides reach etcd.** One node of a side that is in the routes writes its claim to the key `claim`, and whoever sees that change takes it as a beacon (`keel-cluster/src/control/reach.rs`).
  It does so only while the lost peers have a whole shard, since a side with none leaves anyway. So dead nodes that have been replaced cause no writes.
- **`[bgp]`.** Both sides stay only if the new `bgp.steered_inside` says that they may. A node cannot see the routers' agent, which only reads etcd.
- **One side does not reach etcd, and no beacon passes: no fix is possible.** Take nodes 0 and 1, which have etcd's majority, and 2 and 3.

| | The cluster is cut between the pairs | Nodes 0 and 1 lose power |
|---|---|---|
| What 2 and 3 get from 0, 1 and etcd | nothing | nothing |
| What they get from the routers | BFD, their own echoes, and packets of all shards | the same |
| What they should do | leave, so that five sixths of the flows work | stay, or their sixth stops too |

Only the number of packets differs, and that depends on the subscribers as well, so acting on it would let a lull stop all traffic. Nodes 0 and 1 cannot act in their place: if they left, a sixth would work at best, and nothing if 2 and 3 were dead.
Keel stays, which never stops everything. `open_bug_the_lighter_side_leaves_though_no_router_carries_beacons` is the first history, and `the_survivors_of_etcds_majority_carry_their_own_shards` the second.

## Test

In `keel-cluster`'s `partition`: `etcd_tells_the_lighter_side_to_leave_if_no_router_carries_beacons`, which also counts the writes and has the heavier side die. It was seen to fail with the claims switched off. `no_claim_goes_to_etcd_for_dead_nodes_that_have_been_replaced` passes either way.
On a lab: `partitions::the_lighter_side_hears_of_the_heavier_through_etcd` and `direct_steering::both_sides_of_a_partition_stay_only_if_the_inside_is_steered_too`, which were not run without the fixes. The simulator does not carry claims.

## Cost

- **etcd.** One more key, and about ten small writes a second, one at a time, while some shard has all its holders among two or more lost nodes.
- **Availability.** A claim counts from when it is seen, so a slow etcd keeps a side out for that much longer after its rival has died, and one that takes over 0.3 s for a write lets it in and out by turns.
  If the routers are parted too, and nothing upstream can turn to the other side's, the lighter side now stops the flows of its own shards that it could have carried.
- **Settings.** A cluster with `[bgp]` and `keel steer` must set `bgp.steered_inside`, or it treats a partition as with plain ECMP. Nothing for a packet.

## Independent check

Two of five nodes of a lab were frozen for eleven minutes. A claim goes to every member of etcd, so it made 22 revisions a second, or 4 kB. With the compaction of deploy.md, what was in use fell to 266 kB every five minutes, the file stayed under 1.4 MB, and a member's memory under 64 MB.
Without compaction that rate would fill etcd's 2 GB in six days, which deploy.md now says.

Both lab tests passed six times in six, with varied workers and timers, and each failed with its fix switched off.
