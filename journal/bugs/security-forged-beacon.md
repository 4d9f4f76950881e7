# security-forged-beacon

The fix of [cluster-survivors-leave-the-routes](cluster-survivors-leave-the-routes.md) caused it.

## How it showed

On a test's clock, a host that had seen one BFD packet of a node's sent it a beacon that claimed every shard, and the node took it. While two nodes were out of contact, even if they were dead, every node would then leave the routes.

## Cause

A beacon was guarded only by the receiver's discriminator, which is in the clear on its link.

## Fix

- A beacon is sealed in a stream of its own for each pair of runs (`keel/src/wire/beacon_seals.rs`), under the key that the two share. So rotation works as for heartbeats, a copy is dropped, and so is a beacon for an earlier run.
- A seal does not stop a beacon that was held back, and is played when its sender is dead. So each carries the sender's clock, and echoes the newest reading that it has had of the receiver's, from a heartbeat or a beacon.
  A claim counts from that echo. Only the receiver's own monotonic clock is ever compared with itself, so calendars and the clocks' rates have no part.
- For that, a node that has left the routes goes on sending beacons, with no claim, and over routers with which BFD is down.

## Test

`a_beacon_is_taken_only_from_a_node` in `keel` was the expected failure. `beacons_that_were_held_back_do_not_keep_the_survivors_out` in `keel-cluster` was seen to fail when a claim counted from its arrival.
`beacon_seals::tests` cover each step of a rotation, copies, a restarted receiver, reflection and changed bytes. `a_beacon_crosses_a_router_with_which_bfd_is_down_and_is_taken_once` joins two nodes' wires.

## Cost

- **Format** 12. A beacon is about 55 bytes longer, and both sides now send them. `keel-load`'s router keeps an echo's padding. Nothing for a subscriber's packet.
- **Availability.** Beacons must pass in both directions, where one was enough. Otherwise both sides stay.

## Echoes

Echoes are still guarded only by the discriminator. They cannot take another node out of the routes, and a recorded one names a round that is already counted. Whoever sees a node's link can forge them, to hide its loss,
or to feign loss where the router returns none. That costs at most the link which the forger sees, and one forged BFD packet does the same, as SECURITY.md says. So they were left unsealed.

## Also found

All of a side's beacons had one source port, so one dead member of a bundle could stop them all. They now draw it at random.

## Independent check

The seal held, by reading. The beacons' key is derived for a context that no other stream uses, a node's keys do not change during a run, and a stream is replaced only for a later run, so no nonce repeats. Direction and both runs go into the key, which stops reflection and replay to a later run.
The first cases of `cluster-partition-both-sides-stay`, which was also run on AF_XDP, `cluster-zone-split-takes-600-ms` and `state-zone-without-routers` say mended, and the lab's `partitions` pass.

Left open, and since mended: [cluster-restarted-side-has-no-beacons](cluster-restarted-side-has-no-beacons.md).

The changed rigs are right. The simulator now drops a beacon if either end has no router, and `keel-load`'s router drops an echo that was cut short; both are stricter. Neither the simulator nor `keel-cluster`'s rig seals beacons or looks at their ports, so only `keel`'s tests and the lab cover those.
