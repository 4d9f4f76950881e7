# 0040: A slice of the generator beside each node

## Problem
The reference load is 60 M packets/s on 48 servers. On 48 separate virtual machines the generator had reached 302,000, and every run was void. Each frame
crossed the network twice, in a datagram of its own or nearly so, and that network carries some tens of thousands of datagrams a second from each machine. The
judge would not have kept up either: one machine listed every flow and compared every port, which at that size is 80 M flows and 6 GB of ports.

## What was built
[docs/dev/bench.md](../docs/dev/bench.md#a-slice-beside-each-node) describes it. These were the choices.

**A node has one router on each side, the slice beside it.** The alternative was for every node to know all 48 slices as routers, as it knows generators on their own
machines. That takes 96 BFD sessions at each node, a route for each subscriber, since a shard's subscribers are scattered, and the node's own trains would cross the
network frame by frame. With one router, the slice decides what crosses, and can bundle it. The price is that slices must tell each other which nodes are up.

**A packet's tag names its slice.** A packet that comes out on the wrong machine could have been sent home by its server's address. But then a packet with a wrong
address would reach a slice that knows nothing of it, and would count as lost and not as misdelivered. So the tag's byte for the lane now names the slice too, which leaves each
of 48 slices five threads.

**`ecmp` has the same slices as `direct`.** Giving each slice a random share of the subscribers would keep packets local on the way in, but they would then come out
on the owner's machine. Either way a packet crosses in a bundle once.

**Each slice judges its node's shards.** Only the records of witnesses travel, and the listing is nearly all local: 13 M flows were listed in 0.5 s. What excuses
an unanswered probe, and whether the run was overloaded, are still worked out from the whole run, so the verdict does not depend on how the flows are dealt.

**Nobody is told to inject a fault.** Each slice has the workload and the map as the run began, and so finds the same target. The run is void if they differ.

**Limits come from the idle network.** Limits from the loaded network would be excused by the very traffic that is being judged.

## What failed first
- **Whole frames in bundles.** They took 54 bytes a packet, and more for a large frame. A frame follows from its fields and its tag, so a bundle now has 30 bytes for
  it, and the far slice makes the same frame again. In the same workload on 4 machines, bundles went from 8.5 GB to 3.4, though the first of those runs also had more failovers.
- **One generator thread with a CPU of its own,** as on one machine. Nothing keeps the node or the network's software off that CPU, and the slower machines were 48 to 211 ms
  late at the 99th percentile (runs 5 and 7). With two threads left to the scheduler, the worst machine was 2.5 ms late (run 9), and a slice takes about 1.1 cores.
- **The p99 of the whole survey.** It gave limits from 13 to 65 ms on the same machines, since one stall of one machine is 1% of five seconds. The survey now
  comes last before the run, and its median second counts. That gave 8 to 35 ms, so the limit on latency is still a loose one.
- **Hellos that only count upward.** A slice that started while the last run's were ending ignored their successors for two minutes.
- **Two tests could not fail.** With one pair of flows on one port, a wrong way of dealing ports still brought them to one judge. And slices that never withdrew a node
  passed, since the map or a restart mended the routes. Each of nine bugs that were planted in the new code now fails a test.

## Measured
On separate virtual machines of 8 EPYC vCPUs, whose network is a tunnel: at scale 1, with two workers, heartbeats of 20 ms, a failure timeout of 100 ms, BFD at 25 ms, and
etcd at 20 and 150 ms. Every run that was made is here, in order, and its report is `reports/slices-N.json`. **None had a breach or an unjudged flow, and none met every limit.**
Runs 1 to 14 had the node of `517538b`, and the rest that of `2f05889`. From run 9 on, the generator had its present threads. The bare network's round trip under load had a median of 1.3 to 3.1 ms, and but for runs 1 and 2 a p99 of 5 to 12.

| Run | Machines | Steering, pace | MTU | Faults | M packets/s | p99, ms | Longest loss, ms | Two copies, s | False failovers | Notes |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 4 | `direct`, 1 | 60,000 | kill, pause | 4.79 | 154 | 3,369 | 33 | 9 | With the slow machine, and whole frames. Probes were dropped |
| 2 | 4 | `direct`, 1 | 60,000 | none | 5.01 | 36 | 74 | | 1 | With the slow machine |
| 3 | 4 | `direct`, 1 | 60,000 | kill, pause | 4.99 | 20 | 105 | 4.3 | 1 | |
| 4 | 4 | `ecmp`, 0.5 | 60,000 | kill, pause | 2.51 | 16 | 116 | 19 | 2 | |
| 5 | 8 | `direct`, 1 | 60,000 | kill, pause | 9.93 | 31 | 1,012 | 5.9 | 1 | |
| 6 | 8 | `direct`, 1 | 60,000 | etcd's leader silenced | 8.76 | 15 | 211 | 4.7 | 0 | |
| 7 | 8 | `direct`, 1 | 9,000 | kill, pause | 9.98 | 74 | 584 | 19 | 0 | Void |
| 8 | 8 | `ecmp`, 0.5 | 9,000 | kill, pause | 5.00 | 28 | 119 | 9.2 | 1 | |
| 9 | 8 | `direct`, 1 | 9,000 | kill, pause | 10.03 | 23 | 1,112 | 8.4 | 0 | |
| 10 | 8 | `direct`, 1 | 9,000 | none | 10.02 | 14 | 0 | | 0 | No packet lost, but `outage_ms` was 437 |
| 11 | 8 | `direct`, 1 | 9,000 | none | 10.00 | 13 | 0 | | 1 | The default timers |
| 12 | 8 | `direct`, 1 | 9,000 | a machine destroyed | 8.74 | 13 | 577 | 5.9 | 0 | It hosted a member of etcd |
| 13 | 4 | `direct`, 1 | 9,000 | a machine destroyed | 3.75 | 8.4 | 261 | 4.7 | 0 | Likewise |
| 14 | 4 | `ecmp`, 0.5 | 9,000 | etcd's leader silenced | 1.89 | 9.9 | 152 | 5.7 | 0 | |
| 15 | 8 | `direct`, 1 | 9,000 | kill, pause | 10.00 | 23 | 1,191 | 8.6 | 6 | With another slow machine |
| 16 | 8 | `direct`, 1 | 9,000 | kill, pause | 10.01 | 18 | 117 | 6.9 | 0 | The same, with that machine replaced |
| 17 | 8 | `direct`, 1 | 9,000 | a machine destroyed | 8.78 | 14 | 170 | 6.9 | 0 | It hosted a member of etcd |

The rate of a run that lost a machine leaves out that machine's slice. About 40,000 witnesses were live in its shards after each. At pace 1 a machine used 2.8 to 5.5
cores: 1.0 to 1.5 for its node, about 1 for its slice, and the rest mostly for the tunnel. With no fault it sent 30 to 37 MB/s, and up to 80 in a failover.

On one machine, with namespaces, 32 slices ran at scale 0.002 through a `destroy`, and 4 ran through every other kind of fault with each steering, all with no breach.

The bench on one machine is as it was. In seven runs each of `harborline.toml` at pace 0.5, by turns and with the same node, the old generator gave 560,000 to 568,000
packets/s/core and the new one 563,000 to 574,000. The means were 564,000 and 565,000, and the nodes sealed 7.5 and 7.7 M batches, of a range from 7.0 to 8.0.

## What it showed of Keel
Nothing here has been mended yet.

- **The retained log reaches its bound at pace 1.** In runs 1, 5, 7, 9, 12 and 15, owners dropped 140,000 to 1.25 M packets as `retained_log_full`, and in run 17 they
  dropped 29,000. The first six are exactly the runs in which a flow lost packets for over 300 ms. A new copy takes 4 to 9 s on this network.
- **The nodes' probes of their paths grow with the MTU.** At 60,000 they were 20 MB/s from each of 8 nodes, against 31 for the log. At 9,000 they are 3. A worker probes up to 32
  paths at a time, so by extrapolation each of 48 nodes would send about 14 MB/s at 9,000 with these heartbeats, and twice that with the default ones.
- **Machines differ in what their network carries.** A bare sender got 136 MB/s or more between eight of nine machines. It mostly got 37 to 58 to or from the ninth, which is about what
  a node sends with no fault. In run 1 the cluster did not get back to two copies for half a minute, and the round trip reached a second. One of eight more machines could send only 59 MB/s, so among 48 there will be several like these.
- **Failovers with no fault** came in eight of the seventeen runs, though all of those but run 11 had a failure timeout of 100 ms. The bare network's slowest round trip in those runs was 28 to 999 ms.

## An independent check of the judge
On one machine the judge is as it was: 240 runs on a virtual clock, with random mixtures of lost flows, changed mappings, leaks, corruption, loss, delay and stalls, gave the same findings before and after the slices.
With slices, these planted faults got through, and have been mended:

| Planted | Before | Now |
|---|---|---|
| A machine was destroyed, after the two that had its witnesses | Passed, with no flow of its shards judged | Void |
| One machine lost probes for 1.2 s of the survey, and 1.2% of packets were lost in the run | Passed, with a limit of 18% | The median second sets the limit, so `loss` is missed |
| A machine was never switched off, and its slice hung 6 s after the `destroy` | Reported as destroyed, with a longest loss of 62 ms | Void |
| The run broke off in a folder that had been used before | The last run's report was left there | There is no report |

The clocks' error, which excuses a shared port, also had no bound. None of the seventeen runs above would have been judged otherwise for these reasons, but their reports do not say whether every single shard had a witness.
