# 0270: What a lost zone asks of etcd

## Problem
When 8 of 24 nodes died, the takeover took 400 to 560 ms, and etcd made 651 to 925 transactions for 96 shards. The promise is 300 ms.

## Where the work came from
A lab of 24 nodes in three zones with 144 shards had one zone frozen, and etcd's own counters were read before and 2 s after. All ran on 12 CPUs of a machine that was compiling,
so the counts can be trusted and the times hardly.

1. **Copies.** Each proposal went to every member, and again every 12 ms. Every copy goes through Raft's log and is applied by all members, also if its comparison fails: 371 entries made 47 revisions, with three members.
2. **Watches.** Every node watches every member, and gets a message for each revision. With a revision for each survivor that is the square of the cluster.
3. **Elections.** A member has one thread, and its heartbeats waited behind all that. With a timeout of 25 ms it lost its leader two or three times in a takeover.

What one request costs a follower, from 100 or 20 in a row with 12 nodes watching:

| | CPU time |
|---|---|
| Its status | 0.05 ms |
| A transaction of 3 entries; of 48 | 0.6; 1.0 ms |
| Telling one node of it | 0.07; 0.16 ms |

So at 48 nodes, 64 small transactions take a member 180 ms, and five large ones 30.

## What was done
| Step | Entries in Raft's log | Revisions | Elections with no cause |
|---|---|---|---|
| Before, three members, two runs | 371, 356 | 47, 47 | 2, 0 |
| One copy for each leader (`outbox.rs`), five members, three runs | 60, 87, 108 | 44, 42, 38 | 2, 2, 2 |
| And one writer for all (`pooling.rs`), and [a longer timeout](0271-the-cost-of-control.md), four runs | 41, 46, 44, 76 | 21, 22, 24, 22 | none |

The counts include a revision for each survivor that lets its kept copies go. Those now wait 300 ms, so as not to come between the failovers.
In those four runs the longest gap of 480 flows, each sending every 20 ms, was 388, 247, 234 and 193 ms. It had been 381 and 313, and 268, 354 and 215 with the outbox alone.
Four later runs had 198, 388, 339 and 275. In the first of each four the map was whole after 190 and 138 ms, and the rest of the gap was not traced. So 300 ms is not shown for every run.

With the real planner in simulated time, and an etcd that makes two transactions a millisecond (`lost_zone.rs`):

| Nodes | 24 | 48 | 96 | 240 |
|---|---|---|---|---|
| Transactions with the outbox alone | 21 to 32 | 56 to 64 | | 287 |
| With one writer | 4 to 5 | 7 to 9 | 15 |  |

## Not chosen
| | |
|---|---|
| Repeat a write only after a linearizable read has been answered | A read that meets an election can hang for seconds in etcd 3.4, and a slow disk answers reads at once |
| Send only to the leader | A node may reach only followers. And a member with no leader keeps a write until it has one, which saves a retry |
| Watch two members, and not all | It gains a factor of 2.5 at most, the growth stays square, and a zone may have both |
| Nested transactions, so that one rival does not fail the rest | They count against the same limit of 128 operations. The writer drops what its map has overtaken, and nobody pools once the other side is seen to write |

## Wrong guesses
- That the copies were all of it. Without them the map still took 230 ms.
- That pooling could do no harm in a partition where both sides write. The lighter side of 36 nodes then left the routes later in some orders of turns, which an existing test caught.

## What is left
etcd still sends every changed entry to every node from every member. That is bytes and not messages, and by the table above comes to 0.3 s a member at 160 nodes.
