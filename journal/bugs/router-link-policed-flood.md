# router-link-policed-flood

The fix of [router_mtu](router_mtu.md) caused it, and [router-link-false-alarms](router-link-false-alarms.md) mended it only for links with a queue.

## How it showed

A flood that overfilled one node's link, and whose excess was dropped with no queue, had the link avoided. The flood then followed the routes to the next node.

## Cause

The check saw only echoes, and a policer drops those just as a fault does.

## Fix

A flood adds to what a link carries, and a fault does not. At each beat a node reads the kernel's counters for the wire's interfaces, and heartbeats carry the rates (`keel/src/wire/link_load.rs`).
While bytes or packets, in either direction, are a quarter over the node's normal share of the other nodes' median, the link counts as full, as it does with a standing queue. One beat that is as heavy excuses its own echoes, so a flood in pulses does no better. That also covers one full queue of a card, or one member of a bundle, if the flood adds that much to the whole.

A link's own past was rejected as the yardstick. A policer with burst credit lets a link carry far more for minutes than it does afterwards, and a link that has been faulty from the start has no past.
Nor does the node watch whether loss follows the traffic to the next node, since that takes a failover to find out.

The first form of this fix had too small a margin for light traffic. The lab's 48 streams fall unevenly on three nodes, so one was called full, and both `router_links::*_worked_round_*` failed. A heavy load must now also be 20 Mbit/s or 5,000 packets a second over. Those tests are unchanged.

## Test

`a_flood_that_a_policer_cuts_takes_no_link_out` in `keel`, and the lab's test of that name with a real policer. Both were seen to fail with the load ignored. `link_load::tests` and `a_links_traffic_is_compared_with_the_lower_median_of_those_in_the_routes` cover the parts.

The former expected failure had no flood in it, only loss: its inputs were those of `a_share_of_loss_counts_unless_the_node_is_overloaded`, which demands the opposite. The new test adds the flood's traffic, lasts 100 times as long, and also has a policer that passes only small packets.
The old body is kept as the first expected failure below.

## What no rule can mend

1. All links carry about the same, and one begins to lose a share. Either it is faulty and must be avoided, or all are close to their limits and a flood has pushed this one over. Every counter and echo is the same. Keel avoids it (`open_bug_a_flood_that_nearly_fills_most_links_takes_none_out`).
   That costs the attacker half the cluster's links at four fifths, or one link nearly full for half an hour or more, until that is its normal share. In a cluster of two with one network, the only other node may be the one that the flood is handed off to.
2. One link begins to carry much more than the others, and to lose a share. Either that is a flood, or a great honest flow has met a fault. Keel keeps it for [six minutes](router-link-busiest-stays.md), and warns (`open_bug_a_faulty_link_is_avoided_though_it_has_just_become_the_busiest`).

A policer that drops BFD's own packets can still end a session, as any flood that fills a link can. So can a driver that updates its counters only every second or two hide the start of a flood; none was tried.

## Cost

- **Availability.** The second case above was worked round before.
- **Format** 12: a heartbeat has 4 to 16 bytes more.
- The pulse thread reads `/proc/thread-self/net/dev` at each beat. A subscriber's packet runs no new code.

## Independent check

The excuse had no end, and also let an avoided link back: see [router-link-busiest-stays](router-link-busiest-stays.md), which weighs this fix against undoing it.
On a lab of three on a crowded host, 40 s of two senders at their full speed had no link avoided and no session ended. The first cases of `router_mtu` and `cluster-lost-router-link` say mended, and the lab's `router_links`, `floods::on_*` and `tunnel_attacks` pass.

The replaced test is right. The old one had no flood in it, so it could not pass together with `a_share_of_loss_counts_unless_the_node_is_overloaded`. Its body is kept unchanged, and the new one asks for more wherever there is a flood.

The lab's test depended on speed, and failed once in six on a starved host. With 16 busy loops on four CPUs such a flood stayed under the policer's limit, which then dropped nothing. Its thread now has a real-time priority, and sends what it did.
With that priority, and the same loops, the warning came after 1.5 s.

A second check found that change as strict, since no assertion or packet differs. The test passed twice with real-time priority and twice with it refused, where it is the old test and still depends on speed.
The sender cannot starve a node. It sleeps for 1 ms after each 16 packets, which took under 0.3 ms, it ended within a second, and its priority is below the pulse thread's and the routers'.
