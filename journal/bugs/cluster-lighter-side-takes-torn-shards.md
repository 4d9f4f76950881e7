# cluster-lighter-side-takes-torn-shards

## How it showed

In the audit's `split_with_etcd_on_both_sides`, the two nodes that left the routes held 8 of 24 shards: 4 that were wholly theirs, and 4 torn ones that they had taken. A third of the flows stopped, where a sixth must.

## Cause

Each side wrote its failovers as soon as it had lost the other, and was weighed only afterwards.

## Fix

The lighter side lets the heavier write first (`keel-cluster/src/control/precedence.rs`; [the rule](../../docs/operate/network.md#partitions)). Both have the same map, so each counts the whole shards on either side, and then the copies, and needs no message.
The lighter waits three heartbeats, or [fewer if those are slow](cluster-head-start-outlasts-patience.md). Only the order in which writes reach etcd matters, so a slow disk does not use that time up. Once it has seen a failover by the other side, it waits 300 ms in all.
Then it takes what is left, since the others may be dead or without etcd. Waiting for beacons was not chosen: a side with no whole shard sends no claim, and a beacon does not say that its sender can write.

In a large cluster the sides are not known at the timeout, so [failovers wait for that](cluster-large-zone-cut-is-late.md) when many peers fall silent.

Cuts of 12 and 48 nodes that beat out of step then showed five more faults, which are mended too:
- An owner made planned moves away from a backup that was missing but not yet lost. Those now wait.
- A lost peer that stopped being a partner was allowed a longer silence, and so counted as back. It must now be heard first.
- A suspect's witnesses on the other side counted against the verdict, which then came 75 ms later on some nodes than on others. Missing nodes are now no part of the jury.
- A peer that was counted on the other side could still be chosen as a backup for half a beat.
- A node that had lost only its first few peers claimed nearly all shards, and **both sides left the routes** for about 60 ms. A claim now counts no peer that is overdue, or whose side is not known.

## Test

In `keel-cluster`'s `partition`: `the_side_that_stays_gets_every_shard_that_it_had_a_copy_of`, which was the expected failure; `the_heavier_side_takes_every_torn_shard_whenever_and_wherever_the_cut_comes`, with nodes that beat out of step;
`the_heavier_side_of_a_large_cluster_takes_every_torn_shard`; `a_node_of_the_heavier_side_that_is_slow_to_write_still_gets_its_shards`; and `of_two_zones_that_reach_etcd_and_share_no_router_one_takes_everything`. All were seen to fail with the fix switched off.
For the five: `the_heavier_side_takes_every_torn_shard_though_most_peers_are_heard_by_turns` and `the_heavier_side_does_not_leave_for_a_node_that_has_yet_to_miss_most_of_it`. Their cuts were seen to go wrong before, but the five were not switched off one by one.

The audit's episode has one more check, which holds every shard to 300 ms but those that lie wholly on one side. It was played twice, on seed 615465217. The machine was so busy that the client's stalls excused every outage, so the record was also judged with nothing excused.
Then just the four shards that lay wholly on one side stopped for the 4 s, and no other for over 205 and 262 ms. A quiet run on seed 847321801 gave 173 ms, and 4,032 for those four. Both runs were before the five mends, which act only among ten or more nodes but for the last.

**The episode's own limit is still broken.** It allows 2 s for any shard, in a cut of 4 s, and the four shards that lie wholly on the side that leaves stop throughout. No order of failovers can help them.
If that side leaves, their packets reach nodes that have no way to it. If it stays, half of every shard's packets go astray. Only a way across for hand-offs, as through the routers, would do, and none was built. The limit was not changed.

## Cost

- **Availability.** When two or more nodes that held half the copies fail together, their takeover is three heartbeats (30 ms) later. So is that of a zone cut in which only the lighter zone has etcd.
  With the timeout at its ceiling, that zone then has about 35 ms for its write, where it had 65, before it too leaves the routes for a moment. One node's failure waits for nothing.
- **Left open.** Three sides of which none is a majority all wait alike, and then race, which [has since been mended](cluster-three-sides-race.md). So do two if etcd is down for longer than the head start.
- **Still slow.** In a cut of 48 nodes with two shards each, at the timeout's ceiling, up to three shards of 96 were not yet taken after 250 ms. One node of the heavier side left the routes for a moment in one of 16 cuts of 12 and 48 nodes; that was not traced.
- Nothing for a packet, and no format.

## Independent check

Over 150 cuts were tried among 6 to 48 nodes, with two and three copies and timeouts from 25 to 150 ms. In each, one side stayed and got every shard that it had a copy of.
In four, all among 48 nodes with 48 shards, one or two nodes of the heavier side left the routes for a moment. The one that was traced had both its partners on the other side. It lost every peer that it hears at each beat, took itself
to be alone, and was back after 26 ms. That is the older rule for a node that hears nobody, and the rest of its side stayed.

With slow heartbeats [the head start outlasted the survivors' patience](cluster-head-start-outlasts-patience.md), which is mended.
By reading: a node that dies just after it has written a failover can pass for a heavier side that is writing, if etcd takes over a heartbeat to tell of that. The survivors, if lighter, then wait the 300 ms. That [is mended](cluster-dead-writer-holds-up-survivors.md).
The audit's episode only gained a check, and the planted bug of rule 6 means what it did.
