# router_mtu

## How it showed

One node's link to the routers lost packets over 1,000 bytes, on either wire. Large packets of its shards, and those that the routers sent to it, were lost for as long as that lasted, with no warning.
A share of random loss went unnoticed in the same way.

## Cause

Only BFD watched that link. Its packets are small, and a session ends only when several in a row are lost.

## Fix

One check from end to end (`keel/src/wire/link_check.rs`, and [docs/operate/network.md](../../docs/operate/network.md#a-link-that-loses-packets)). At each heartbeat the pulse thread sends a full-size BFD echo and a small one by way of each router.
A link that loses far more of the large ones than the better half of the nodes do has its BFD taken down, so that all else is as for a dead link.

- An echo is lost only once a later one is back. There is no timeout, so a stall, a delay or a router that returns none cannot look like loss.
- Echoes carry the session's discriminator and come to the session's queue, so a busy worker cannot lose them and a stranger cannot forge them. A share that is lost while the node is overloaded is not held against the link.
- Heartbeats carry each node's loss, and only fresh ones are compared. So a fault that most nodes share takes none out, and is warned of.
- On AF_XDP the program drops an echo that arrives in a queue with no socket, as it does that queue's packets. No test makes that fault.
- A node that has lost the only router to some of its routes used to count as routed. It now hands over too, unless most nodes have lost that router.

## Test

`router_links::a_lossy_link_is_worked_round_on_vxlan` and `a_link_that_loses_large_packets_is_worked_round_on_af_xdp` in the lab, each of which first gives all nodes the fault. Both were seen to fail with the earlier node.
`wire::link_check::tests` and `the_only_router_to_some_subscribers_is_missed_unless_every_node_misses_it` (seen to fail without its part) in `keel`, and `a_link_is_compared_with_those_of_the_better_half` in `keel-cluster`.
`deploy_guide` finds that echoes return over links of 1,500 bytes, from routers with a default route. The first case says mended: 200 of 200 flows work on each wire, with warnings.

`settings::wire::datagrams_are_as_long_as_the_mtu_and_the_offload_allow` took a full-size echo for a train, and now leaves out a datagram that is exactly one echo. The lab's capture leaves out echoes, as it did BFD's control packets.

`overload::` and `floods::on_af_xdp` pass. Two tests could not be judged, since on that busy machine they failed with the earlier node too, by BFD or heartbeats timing out:
`xdp::a_flood_is_shed_and_does_not_look_like_death` passed 3 times in 13 with the fix and 4 in 9 without, and `floods::on_vxlan` 1 in 5 and 2 in 4. No log that was shown had a link avoided.

## Cost

- 200 packets and 1.2 Mbit/s each way for each node and router, and up to 200 more wakings a second of the pulse thread. A subscriber's packet runs no new code.
- Heartbeats have one more byte, so the format is 11.
- **Routers must load the new `routers.nft`.** The old one drops echoes, and `keel status` then says that the link is unchecked. `keel-load`'s router returns them too.
- A link that is congested, on a node whose workers are not, is avoided like any lossy one while half the nodes do better.
- Loss under about 5%, there and back, is neither worked round nor warned of. Nor is a fault of over half the nodes worked round.
- On VXLAN, packets that the kernel joins to an echo in one train go to the pulse thread and count as `drop_misdirected`. That takes the same outer source port, which routers vary by flow.

## Independent check

An outsider's flood that filled a link took one node after another out: see [router-link-false-alarms](router-link-false-alarms.md). Loss that is too slight to act on is now warned of after 10 s (`slight_loss_is_warned_of_while_it_lasts`),
and is a known defect. The first case still says mended.

`floods::on_vxlan` and `xdp::a_flood_is_shed_and_does_not_look_like_death` had failed on a machine with a load of 100. The ends of those runs' logs show no avoided link. They show sessions that end on all three nodes at once, as when the lab's BIRD has no CPU,
and evictions for missed heartbeats. Both passed in each of two runs after these changes, at the same load. That is too few to compare rates.

The changed tests are right. `datagrams_are_as_long_as_the_mtu_and_the_offload_allow` leaves out only a datagram that is exactly one echo, so it holds subscribers' packets to what it did, and says nothing of an echo's length.
`keel-load` passes over only a packet to port 3785 from and to a node's own address. The intruder and `deploy_guide` only gained checks, though the latter's for "no echo" shows nothing in a node's first 2.5 s.
