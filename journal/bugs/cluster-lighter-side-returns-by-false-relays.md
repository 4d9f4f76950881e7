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

## Independent check

Groups of nodes were left in a line, each hearing only the next, on a test's clock. Every run ended, and every node got its relays within 300 ms, but later than before, and more nodes left the routes while they waited.

| Nodes, groups | All had relays after, in ms | Before the fix | Most nodes out of the routes at once | Before the fix |
|---|---|---|---|---|
| 24, 4 | 129 to 141 | 106 to 119 | 0 | 0 |
| 48, 3 | 115 to 135 | the same | 0 | 0 |
| 48, 4 | 225 to 233 | 174 to 187 | 24 | 12 |
| 48, 6 | 243 to 249 | 220 to 230 | 16 | 16 |
| 48, 13 | 281 to 289 | 249 to 260 | 36 | 21 |

With four groups they were back by 231 ms. With more, some were back only after 370 ms, and with thirteen and no etcd some were still out after 600 ms, both with the fix and without. The fix stays, since it mends a single cut.
