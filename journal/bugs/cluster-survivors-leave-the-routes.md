# cluster-survivors-leave-the-routes

## How it showed

The first fix of [cluster-partition-both-sides-stay](cluster-partition-both-sides-stay.md) caused it. When two nodes of four died together with etcd's majority, the survivors left the routes until etcd was back, and their intact shards stopped.
Every side could leave too if a fault made three sides, or parted both from etcd.

## Cause

A side guessed what the nodes that it had lost were carrying, and silence looks the same whether they are cut off or dead.

## Fix

It no longer guesses. A partition does harm only where a router reaches both sides, and that router can carry a message between them. A node that is in the routes sends its lost peers a beacon with the weight of its side,
and a side that has any shard leaves only while it hears of a heavier one (`keel-cluster/src/control/reach.rs`; [the rule](../../docs/operate/network.md#partitions)). If beacons are lost, both sides stay, as they did before either fix.

A beacon is a BFD echo that is addressed to the peer and carries the peer's discriminator, which that has told the others in its sealed heartbeats. So no filter had to change, and forging one takes what forging BFD does.

## Test

In `keel-cluster`'s `partition`: `the_survivors_of_etcds_majority_carry_their_own_shards` and `the_side_without_etcd_leaves_though_etcd_had_lost_a_member`, which were expected failures until this fix.
Five more are for the new mechanism: most shards die, the heavier side dies or loses its routers, etcd is slow, a node gets no beacon, and a line of relays.
The tests of every cut keep their checks. Their case of an etcd without a majority is now the same as that of one that is down, and three sides are also tried without etcd.

On a lab of four, 49 of 300 flows worked after two nodes were cut from everything with etcd's majority, which is the survivors' sixth. When the heavier side of a partition was killed, the lighter came back and carried 50, or 52 on AF_XDP.
Of three sides without etcd, one stayed.

## Cost

- **Traffic.** While two or more peers are lost, a node sends up to eight small packets at each heartbeat by way of each of four routers.
- **Format.** A heartbeat has about 13 bytes more for each of four routers (format 11). Nothing for a packet.
- **Left open.** Both sides stay if no router carries beacons between them, and with `[bgp]` and no `keel steer`. [What can be mended of that](cluster-partition-without-beacons.md) has been.
