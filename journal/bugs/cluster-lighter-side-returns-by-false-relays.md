# cluster-lighter-side-returns-by-false-relays

## How it showed

On a test's clock, with the default timers. 130 nodes were cut into halves that were not made of zones. The lighter left the routes, was back 450 ms after the cut, and left again only two seconds later.

## Cause

A node offers a way through a relay to a silent peer only once the relay has had time to miss that peer too. That time was counted from when the node itself last heard the peer, but the relay may have heard it up to a turn later.
So ways to the other side were offered through relays that were about to lose it. Such offers go round, ever longer, until they reach the limit of twelve relays, and a peer to which a way is offered does not count as parted.

## Fix

The wait is one turn longer (`Routes::beyond` in `keel-cluster/src/paths/routes.rs`). The cut of 130 nodes then kept one side out throughout the 700 ms that it was watched.

## Test

`the_lighter_side_stays_out_though_a_round_of_heartbeats_is_long` in `keel-cluster`'s `partition`, which has 36 nodes and slower heartbeats so as to be quick. Without the fix, that cut was seen to have all 36 back in the routes after 700 ms.
Of twelve such cuts of 36 to 64 nodes, the lighter side came back in six before the fix, wholly or in part, and in none after it.

## Cost

In a cluster of over nine nodes, a chain of two or more relays to a silent peer is offered later by 1.25 ms for each node. One relay is used as soon as before. No format, and nothing for a packet.
