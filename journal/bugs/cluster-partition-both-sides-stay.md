# cluster-partition-both-sides-stay

## How it showed

Two nodes of four were cut from the two with etcd's majority. Both pairs stayed in the routes, and a quarter of the flows worked, where one pair could carry five in six.

## Cause

One shard within reach was enough for a node to stay in the routes.

## Fix

This first fix caused [a bug of its own](cluster-survivors-leave-the-routes.md), and was replaced: that file has the present rule and its cost.

Each side weighs its shards against those of the nodes that it has lost, and the lighter leaves (`keel-cluster/src/control/reach.rs`; [the rule](../../docs/operate/network.md#partitions)).

"Leave with under half of the shards" would mend the case. But both sides then leave for good whenever the torn shards are not taken over, and so do the survivors of any deaths during an outage of etcd.
So heartbeats now say how much of etcd their sender reaches. Torn shards count for the other side only if it had all of etcd just before the cut, for this side if it is seen to have etcd, and otherwise for neither.
Lost nodes count as a side only if their last heartbeats say that they heard each other. With `[bgp]` every side carries its own shards, so the old rule stays.

## Test

In `keel-cluster`'s `partition`: `whichever_way_the_cluster_is_cut_in_two_only_the_side_that_carries_more_stays` (every cut of four and five nodes, with etcd on either side, on both, down, or without a majority),
`a_small_side_with_etcd_gives_way_to_one_that_carries_more_without`, `one_of_three_sides_stays` and `the_lighter_side_of_a_large_cluster_leaves_in_time`. All were seen to fail with the fix switched off.
Three more there guard against leaving wrongly, and pass either way. The first case says mended: 250 of 300 flows work.
Every promise held in 1,000 fresh seeds of `--lasting-cuts`, and 60 of `--bad-path`. That is far short of 20,000, and no control was run.

The lab's `flows_survive_a_split_down_the_middle` required every shard to be stalled, which was the bug. It now requires that of exactly the shards on the side that leaves.

## Cost

- **Availability.** A node cannot tell a partition from several deaths at one moment, so no rule that mends the case can spare the survivors of those deaths, short of a second way to talk to the other side.
  If two nodes of four die together with etcd's majority, the sixth of the shards that used to go on now stops until etcd is back. With six nodes it is two fifths.
  For the same reason no side may stay if a single fault makes three sides, or parts both sides from etcd. `open_bug_the_survivors_of_etcds_majority_carry_their_own_shards` shows it.
- **Left open.** If etcd had lost a member before the cut, and the side with its majority had fewer shards of its own, both sides stay as before. So they do with `[bgp]` and no `keel steer`.
- **Format.** One more byte in a heartbeat (format 11). Nothing for a packet.

## Independent check

The cost above was a new way to stop all traffic, so the guess was replaced by beacons through the routers. That also mends the case of an etcd that had lost a member.
On labs with VXLAN and with AF_XDP, 250 and 248 of 300 flows worked within 300 ms of the cut.

The old `flows_survive_a_split_down_the_middle` did pin the bug. The new one is stricter: it needs exactly the shards of the side that leaves to be stalled, with the same cause, and keeps every other check. It waits for a state that lasts as long as the cut.
