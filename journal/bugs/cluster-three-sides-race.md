# cluster-three-sides-race

## How it showed

On a test's clock. Seven nodes were cut into sides of two, two and three, which all reached etcd. A side that then left the routes had taken shards of which the one that stayed had a copy.

## Cause

[The lighter side waits for the heavier](cluster-lighter-side-takes-torn-shards.md), but a node weighed all that it had lost as one side. Each of the three was lighter than the other two together, so all waited alike, and then raced.

## Fix

A beacon names the nodes of its sender's side, once the sender knows them. A node weighs its own side against each that was named, and against the rest of the lost nodes as one (`keel-cluster/src/control/precedence.rs`).
So the heaviest stops waiting as soon as it has heard the others, within their head start. No wait has become longer, and where no beacon comes, as after a crash, the rule is what it was.

## Test

In `keel-cluster`'s `partition`: `the_one_of_three_sides_that_stays_gets_every_shard_that_it_had_a_copy_of`, which was the expected failure, and `one_side_of_several_takes_all_that_it_can_whenever_the_cut_comes`,
with 44 cuts of 6 to 24 nodes that beat out of step, into three or four sides, or three zones. Both were seen to fail without the fix. `the_only_one_of_three_zones_that_reaches_etcd_never_leaves` guards against a longer wait, and passes either way.

## Cost

**Format** 13: a beacon has two bytes more, and a bit for each node. A side with a node numbered 512 or more is not named. Nothing for a packet.

## What is left

Two races of two sides had been found by reading. Both now have tests. No flow is lost in either.

**etcd is down at the cut, and returns to both sides: tried, and taken out.** The head start is over by then, and each side asks again every half second. The lighter took shards in two of ten outages
(`open_bug_the_heavier_side_gets_every_torn_shard_though_etcd_was_down_at_the_cut`). The trial had a lighter side that hears beacons wait until it had reached etcd for 600 ms. All ten were then right.
But a cut between two zones, in which the lighter alone gets etcd back after 100 ms, then stopped every flow for 727 ms, where it had been 103. That is a single fault, and the race takes two.
When etcd comes back to the lighter side, nothing yet says whether it is about to come back to the other, so any wait for the one case is paid in the other.

**A round of heartbeats outlasts the timeout's ceiling: not tried.** Failovers then go ahead before the sides are known, and each node judges by the peers whose turns have passed. In three cuts of 130 and 150 nodes into halves, the side with fewer in the end had taken 3 to 10 shards of 260 or 300.
`open_bug_one_side_takes_every_torn_shard_though_a_round_of_heartbeats_is_long` shows the same with 36 nodes and heartbeats of 40 ms. Until the round ends, a node cannot tell a cut from a crash of just those peers whose turns have passed.
The cut needs it to wait for the round, however long that is, and the crash needs its failover within 300 ms.

By reading, three sides also still race if no beacon passes between them, and so do the lighter two if the heaviest cannot write.

## Independent check

A node that names too small a side might make a lighter one stop waiting. So 320 cuts of 4 to 12 nodes into two were made while one node stalled for 18 ms. The side that stayed missed some torn shards in four, and in the same four with the names ignored.
So that race is not new: it takes a stall of nearly two heartbeats just as the cut is noticed, which looks for that moment like the node's death.
No fix was tried, and its test is `open_bug_the_heavier_side_gets_every_torn_shard_though_one_of_its_nodes_stalls`. The former expected failure passes with only its name and comment changed.
