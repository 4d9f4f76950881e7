# 0014: Detecting failure sooner, and in a large cluster

## Problem
Every node sent a heartbeat to every other each 10 ms: 4,700 a second at 48 nodes, and 50,000 at 500. And a kill cost 61 to 71 ms,
where 50 is required.

## Who watches whom
Only a node's partners, with which it shares a shard, can act on its failure. They still beat each 10 ms. The other peers take
turns, eight at each beat, which is everyone in a cluster of up to nine. A suspicion is put to the suspect's own partners, since only
they hear from it often enough to say. [0013](0013-placement.md) has the figures.

The price is that a broken link between two nodes that share no shard is noticed late, and packets handed off over it are lost
until then. By the timers that is about 140 ms at 48 nodes and 1.3 s at 500. It was not measured.

With 48 nodes on one machine, the pulse threads still used 6.3 cores, mostly for being woken. They now read heartbeats when they
wake for their own, unless a partner is missing: 2.4 cores.

On separate virtual machines, a node that woke from a pause suspected nine healthy peers whose turn had not yet come. Those now
get the same slack after a stall as at other times.

## A link that stays broken
When two holders of a shard cannot hear each other, one evicts the other. A third node that heard both used to bring the evicted
one back and hand it the shard, which was then taken over again. With the evicted node cut off from etcd as well, the simulator
showed some 300 rewrites a second for as long as the cut lasted. Now a planned move gives a copy only to a node that hears every
holder. So until the link is mended a shard may stay out of its place, or on two copies of three.
That first fix kept either end of the link from being drained, which is just what an operator would try. So a draining backup does not count, and is dropped before the handover.

[Lasting cuts in the simulator](0005-simulator.md#cuts-that-last) found a second loop. With two links broken, a failover may have to name
both ends of one as backups. The new owner handed the shard to one end, the other took it over, and the same began on the second link. Now
a handover passes over a backup that does not hear every holder. Test: `a_shard_is_not_handed_to_a_backup_that_another_would_take_it_from`.

## How long to wait
A peer used to be suspected when its newest echo was 60 ms old. An echo is up to two beats old when it arrives, so that spent
20 ms on nothing. Now silence has the short timer, and the echo two beats more.

Twenty kills each, of the four nodes in turn, at scale 0.01. The four clusters ran side by side for two minutes.

| Heartbeat and timeout; BFD, ms | The quickest ten outages, ms | The slowest ten | False failovers | Cores |
|---|---|---|---|---|
| 10, 60; 20 × 3 | 48 to 56 | 56 to 77 | 0 | 1.77 |
| **10, 40; 10 × 4** | 34 to 53 | 58 to 138 | 0 | 1.82 |
| 5, 20; 5 × 4 | 13 to 57 | 57 to 96 | 0 | 1.89 |
| 3, 12; 4 × 3 | 8 to 13 | 14 to 75 | 0 | 2.00 |

The outages fall into two groups. We take the slow one to be the kills that also hit etcd's leader, though these runs did not record
which did. Shorter timers do nothing for that group.

Two minutes say nothing about rare stalls, and virtual machines have been seen to stall for 30 ms. So the default is the shortest
setting that rides those out. On hardware of one's own, the third line is worth trying.

## Taking etcd off the path
Twenty kills each on six nodes, side by side, showed that the slow group was indeed etcd's election.

| Killed | etcd's heartbeat and election, ms | Median, least and most, ms | Cores |
|---|---|---|---|
| A node with no member of etcd | 10, 50 | 38; 29 to 41 | 2.84 |
| The leader's | 10, 50 | 73; 52 to 114 | 2.79 |
| The leader's | **5, 25** | 38; 33 to 59 | 2.96 |

**A standby**, named in the entry, that consents to one takeover was model-checked first: `3bda37e`, "Model-check a standby that stands in for etcd in
a failover". It is an abstract model of one shard, with 3,000 to 46,000 states.

- If a holder may still go to etcd when the standby is silent, state is lost. The owner rewrites the entry while the backup gets the standby's consent, and both serve.
- If every rewrite needs the standby's consent, nothing is lost. But a shard then stalls when the standby fails together with either holder, as it would with a rack. Today it does not.

So we did not build it. The most that it could gain is the difference between the first and the last line, which is none at the median.

**A quicker election** is what we kept. One that is held for no reason costs nothing, since forwarding does not wait for etcd. The price is about 0.15 of a core for the whole
cluster. That is 4% of the packets/s a core on four nodes, and would be 0.3% on 48. etcd's disk must sync in a few milliseconds.
