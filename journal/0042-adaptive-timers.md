# 0042: Timers that fit the cluster

## Problem
[0014](0014-detection-at-scale.md) chose one failure timeout, 40 ms, for all clusters, and BFD at 10 ms × 4. That was too slow for a quiet cluster and too quick for a noisy one.

- On one machine, the median outage was 41 ms for a kill, 79 for a cut between two nodes and 63 for a deaf node. The targets are 30, 50 and 50.
- On 48 separate virtual machines, at `f2f5b20`, one run had 14 false failovers in 70 s, BFD sessions kept falling, and 3% of packets were lost. With 200 ms none was false, but a failure then cost 0.4 s or more.
- The timers could not be made much slower one node at a time. Each node held its peers to its own, so the first one to be changed was never given a shard.

[Kept copies](0032-kept-copies.md) had made a wrong suspicion cheap, so a low floor had become affordable.

## Prior work
| | Its idea | Here |
|---|---|---|
| The phi accrual detector (Hayashibara and others, 2004) | Fit a distribution to the gaps between each peer's heartbeats, and suspect it when the silence becomes unlikely | The timeout follows the gaps that were seen. It rests on the worst of them and not on their mean and variance, and there is one for the cluster |
| Lifeguard (Dadgar and others, 2018) | A node that has signs of being slow itself waits longer, and a suspicion that others confirm is acted on sooner | A node that has stalled gives its peers a whole timeout more, and its own lateness raises the timeout. A suspicion that the witnesses share is acted on at once, and any other half a timeout later |

## What was built
[timers.md](../docs/operate/timers.md) has the rules and settings. Each node proposes one heartbeat plus three times the worst recent lateness, between 25 and 150 ms, and all go by the longest proposal. BFD's interval follows.

| Question | Chosen | Not chosen |
|---|---|---|
| Fixed or adaptive | Adaptive. Equal bounds still give a fixed timeout | Any one figure: see the tables |
| What to estimate | The worst lateness, halved every 15 s | Mean and variance. Among hundreds of punctual heartbeats a second, one stall hardly moves them. Not built |
| For whom | The whole cluster. A failover needs witnesses who agree, one machine's stall warns of the next one's, and nodes with different settings then work together | Each peer, so that one bad machine would not slow the rest. Not built |
| The ceiling | 150 ms. A cut takes one and a half timeouts, and the takeover is allowed 60 ms, which makes 285 | 200 ms. A cut then takes 300 ms before the takeover has begun |
| A silence over the ceiling | It is an outage, and is not counted | Counting it. Every partition would then slow the next failover |

The factor of three and the 15 s were not compared with other values in any run that is recorded.

Four smaller changes take waits off the path. A node that has stopped hearing a peer leaves the echo out of its heartbeats, so a deaf node is found in one timeout. A node with a hung worker does the same, where it used to fall silent.
The wait for a broken link is half a timeout, and was a whole one. And a node that hears nobody asks etcd's leader to leave its server.

## In the simulator
`keel-sim --detection` ([how to run it](../docs/dev/timers.md#trying-timers-in-the-simulator)), with seed 0. Each time runs from the fault until the map has been rewritten, in ms. It leaves out BFD, etcd's elections and the first batch, so it is less than an outage.
The fixed timeouts run on the same code, so 40 ms is the old default but has the four changes above.

| Nodes | `--seconds`, quiet and noisy | `--faults` | Each cell has |
|---|---|---|---|
| 4 | 600 | 20 | The median and the worst |
| 48 | 10 and 70 | 5 | The same |
| 150 | 3 and 20 | 1 | The one time |
| 500 | 1 and 6 | 1 | The same |

**Quiet.** No run had a false failover.

| Nodes | Timeout, ms | Crash | Deaf | Cut |
|---|---|---|---|---|
| 4 | Fixed at 40 | 37, 41 | 39, 42 | 56, 62 |
| 4 | Fixed at 100 | 99, 102 | 100, 103 | 147, 153 |
| 4 | Fixed at 200 | 199, 207 | 201, 202 | 297, 301 |
| 4 | **Adaptive**, at 25 | 23, 27 | 25, 28 | 39, 45 |
| 48 | Fixed at 40 | 45, 49 | 50, 51 | 60, 67 |
| 48 | Fixed at 100 | 107, 110 | 110, 113 | 150, 157 |
| 48 | Fixed at 200 | 209, 212 | 211, 213 | 304, 309 |
| 48 | **Adaptive**, at 40 | 45, 49 | 49, 51 | 60, 69 |
| 150 | **Adaptive**, at 40 | 45 | 49 | 55 |
| 500 | **Adaptive** | 36 | 53 | 53 |

**Noisy.** Each machine stalls about every 7 s, for 5 ms or more, with a Pareto tail of 1.8. The network delays a third of its datagrams by up to 6 ms, and loses 0.1%. That is a model with one point of contact with real machines:
at 48 nodes and 40 ms it gives 12 false failovers in 70 s, where they had 14. The adaptive timeout is given at its median.

| Nodes | Timeout, ms | False failovers | Crash | Deaf | Cut |
|---|---|---|---|---|---|
| 4 | Fixed at 40 | 7 in 600 s | 49, 57 | 48, 59 | 58, 64 |
| 4 | Fixed at 100 | 1 in 600 s | 108, 113 | 109, 113 | 152, 161 |
| 4 | Fixed at 200 | 0 in 600 s | 208, 444 | 210, 226 | 298, 306 |
| 4 | **Adaptive**, at 69 | 2 in 600 s | 62, 150 | 63, 153 | 97, 226 |
| 48 | Fixed at 40 | 12 in 70 s | 50, 54 | 57, 57 | 62, 68 |
| 48 | Fixed at 100 | 3 in 70 s | 108, 111 | 116, 123 | 147, 154 |
| 48 | Fixed at 200 | 0 in 70 s | 211, 215 | 217, 218 | 302, 308 |
| 48 | **Adaptive**, at 150 | 2 in 70 s | 157, 163 | 165, 171 | 225, 235 |
| 150 | Fixed at 40 | 10 in 20 s |  |  |  |
| 150 | Fixed at 100 | 1 in 20 s | 110 | 113 | 162 |
| 150 | Fixed at 200 | 0 in 20 s | 203 | 211 | 302 |
| 150 | **Adaptive**, at 150 | 0 in 20 s | 156 | 164 | 232 |
| 500 | Fixed at 100 | 3 in 11 s | 118 |  |  |
| 500 | Fixed at 200 | 1 in 8 s | 213 |  |  |
| 500 | **Adaptive**, at 150 | 2 in 15 s | 165 | 166 |  |

A blank was not measured. A simulated second of 500 nodes takes over a minute, so the noisy runs of that size were stopped early, and their figures are from the lines of progress. They have no map for about the first 5 s, and
their false failovers are all those beyond the ones that were caused, up to the last fault that was timed. With a fixed 40 ms, 500 noisy nodes had not come to rest for the first fault when the run was stopped.
These are single samples. They show that detection takes no longer at 500 nodes than at 48, and no more than that.

**Placement** is as even as [0013](0013-placement.md) found it. This is `keel-sim --census --nodes N`, which takes about 20 minutes for 500:

| Nodes | Shards owned, and backed up, by each | Most owned after a crash | Copies made for a join | Heartbeats/s, and their bytes/s, from a node | Map, KB | etcd writes for a crash | Takeover, ms |
|---|---|---|---|---|---|---|---|
| 4 | 6, 6 | 7 | 10 | 300; 15,000 | 3 | 18 | 27 |
| 48 | 6, 6 | 7 | 10 | 1,903; 136,000 | 41 | 24 | 51 |
| 500 | 6, 6 | 7 | 10 | 1,968; 375,000 | 431 | 24 | 44 |

## Why this one
No fixed timeout does as well on both kinds of cluster, but adapting is not free. On 4 noisy nodes it had two false failovers where a fixed 100 ms had one. From 48 noisy nodes up it mostly sits at its ceiling, and is then just a fixed 150 ms.

## What failed
- **A failure slowed the next one, in a cluster of over nine.** On 48 quiet nodes the first version began at 25 ms, and yet a deaf node took up to 96 ms and a cut 113. While shards move, two nodes can cease to be partners
  and become so again a few beats later. No heartbeat said so in between, and the gap was taken for lateness. The tests of that promise ran on 4 nodes, where every peer gets every beat. A sender now claims to send at every beat only if it did at the last.
- **The simulator was kinder than the node.** Above nine nodes the real thread reads heartbeats only when it wakes for something else, and the simulated one read each at once. Now both wait, and the wait counts as lateness:
  the quiet timeout at that size is 40 ms, and no better than before. The real thread also wakes for BFD, so it may do a little better.
- **The floor alone will not do.** In that first version, a fixed 25 ms had 70 false failovers in 120 s on 48 noisy nodes. On 4, it kept nodes on probation so often that the cluster did not come to rest in 40 s.
- **500 nodes that start together were too much work.** For each peer that it had not yet heard, a node searched all the others for witnesses and for a relay, at every round. Both searches are now cheaper, and give the same answers.

## What is left
- **One machine that stalls often slows detection for all**, up to the ceiling. `keel status --json` shows which node proposes most, but that may be one that only saw the stall.
- **The first stall after a quiet spell** meets the floor.
- **Stalls beyond the ceiling still cause failovers**, in proportion to the number of machines. By the model's arithmetic that is one a minute at 48 nodes, and one in 6 s at 500.
- **The end of the wait for a broken link does not wake the node**, so a cut may take up to a beat longer than it need. The worst seen on 4 quiet nodes was 46 ms.
- **A first start of hundreds of nodes is costly.** While shards have no entry and few peers are in contact, planning searches far down each shard's ranking. With the first placement made in 0.1 s, 500 simulated nodes had not got through
  two seconds after 14 minutes of CPU. The simulator now gives it the time that a real one takes, in which the nodes test their paths. No real cluster of that size has been started.

## On real clusters
| | Fixed | Adaptive |
|---|---|---|
| 4 nodes on one EPYC: median outage of 20 kills, cuts and deaf nodes | 41, 36 and 78 ms, at 40 ms | 34, 36 and 37 ms |
| The same on the Xeon, for kills, in three runs | | 27, 27 and 26 ms |
| 48 separate virtual machines at full rate: failovers with no fault, and the longest loss | 8 and 246 ms, at 100 ms | 7 and 251 ms |

But for the Xeon's, each is one run. So on a quiet cluster adapting is quicker, and on 48 machines that stall it is no better than a fixed timeout that was chosen for them. What it saves there is the choosing. [scale-of-0.1.0.md](scale-of-0.1.0.md) has the conditions.

With the floor at 25 ms, a test of floods once saw a failover that it had not caused, on a machine that was running many other tests. We did not find out why. Tests that count on no failover now use the old fixed 40 ms.
