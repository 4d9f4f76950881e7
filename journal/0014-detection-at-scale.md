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

## Still open
etcd's election keeps some outages above 50 ms. A standby that consents to one takeover in each epoch has not been tried.
