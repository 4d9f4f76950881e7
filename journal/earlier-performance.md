# Performance before the fast path

These figures were once in [docs/reference/performance.md](../docs/reference/performance.md), which has today's. The last number of that time was 555,000 packets/s a core, at pace 0.5 and `8f55cbf`.

**This page was measured on earlier code, mostly once, and its reports were not kept.** "The final code" there is `57c1752`. It passed
the failover workload at pace 0.6 in one run of three, and at 0.7 in none, which is why neither pace counts.

There were two virtual machines of 32 vCPUs, a Xeon and an EPYC (Zen 3). On both, a vCPU is half a core, and runs at little
more than half speed while its host uses the other half. That decides which runs pass ([journal](0012-half-a-core.md)).
Unless a line says otherwise it is **one run** on the Xeon, with 4 nodes, scale 1, `ecmp` and one worker, and is shortened:

```
sudo keel-lab bench workloads/harborline.toml --nodes 4 --warmup 20 --seconds 10 --pace P
```

## The targets

These were set before the work began: what Harborline needs, and a goal beyond it.

| | Required | Goal | Result | |
|---|---|---|---|---|
| Both workloads pass, one worker core a node | pace 1 | pace 2 | Pace 0.7 on 1.08 cores a node, and now 0.6. On the EPYC, not even 0.7 | missed |
| The same with `direct` steering | pace 2 | pace 4 | Failover at pace 1 misses only p99, with 2.8 ms. `harborline` at 1.5 likewise, with 2.4 ms; at 2 it loses 4% | missed |
| Throughput against the unreplicated path | 70% | 90% | Alternately, both overloaded: 63, 79 (void) and 68% on the Xeon; 70, 77 and 62% on the EPYC | borderline |
| Latency at pace 1, median and p99 | p99 1 ms | 150, 500 µs | 0.28 and 0.82 ms. On the EPYC, overloaded | met on the Xeon |
| p99 at a hundredth of that load (`--scale 0.01`) | 500 µs | 200 µs | 449 µs. With `--pin`, which makes the workers poll, 246 | met |
| Replication bytes a packet | 40 | 20 | 26 at pace 1; 22 in overload; 44 at pace 0.25 | met |
| Memory for each copy of a flow | 200 B | 128 B | 175 to 183 B; 183 to 194 in runs with failovers | met |
| `hot-pool.toml` passes | 2 workers | 1 | With 2 workers it passes in full at pace 0.5, and is overloaded at 1 | missed |
| 4 workers against 1 | 3× | 3.6× | 2.5× and 3.0×: 16.8 and 20.0 against 6.7 M/s (3 nodes, scale 0.2). The generator was overloaded too | not shown |
| CPU of an idle node | 10% | 2% | 3% | met |

Latency is from a packet's scheduled time to its delivery, so it includes the generator's delays and the wire's.

![Latency against load](earlier-latency.svg)

What was tried for the figures that are missed:

| | Designs | What is left |
|---|---|---|
| Pace, with either steering; the share of unreplicated | Three [kinds of log](0008-what-goes-in-the-log.md), two [ways to release](0009-who-releases.md), three [rules for batches](0010-when-a-batch-leaves.md), [moving off a shared core](0012-half-a-core.md) | After a failure, pace 1 is 1.67 M packets/s a node. A whole core of the Xeon does that in rounds of 60 to 100 µs; a shared one does 1.2 M. [The profile](0011-bottlenecks.md#where-it-is-now) is flat |
| `hot-pool.toml` | Free blocks as a permutation, and as a bitmap | A packet costs about 900 ns, since every fifth opens a flow, and three nodes would need 830. Once packets are lost, each lost RST holds a port for 60 s, and the pool fills |
| 4 workers | Every worker sends to every other; or first to a worker of its own node | 12 workers and 12 generator threads share cores with each other |

## Against the baseline, the yardsticks and the peer

The baseline, `614ba49`, and `c34d5ba` took turns on the EPYC, at pace 1, which offers 5 M packets/s.

| Run | Baseline: M packets/s | Loss | p50, ms | Bytes a copy | Log bytes | Now: M packets/s | Loss | p50, ms | Bytes a copy | Log bytes |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 3.34 | 31% | 236 | 231 | 89 | 5.02 | 0.12% | 2.6 | 187 | 22 |
| 2 | 3.14 | 34% | 259 | 242 | 90 | 5.01 | 0 | 1.0 | 186 | 22 |
| 3 | 3.08 | 34% | 264 | 248 | 89 | 4.60 | 7.8% | 39 | 192 | 23 |

That is 697,000 to 755,000 packets/s a core for the baseline, and 1,008,000 to 1,115,000 now: 1.6 times as many. Neither passes there, and p99 is
121 to 610 ms now. The judge of that time [could not tell](0025-an-exact-judge.md) whether the baseline lost flows in these runs. None of the others had a breach.
The same comparison gave 4.57 to 4.99 M packets/s at `434a8c2`, before the NAT had its carrier's features, and 4.98 to 5.01 M at `79c54d1`.

| Subject | Packets/s a core, Xeon | EPYC | Outage when a node is killed |
|---|---|---|---|
| Bare: only rewrites an address | | 2,570,000, passing | |
| Unreplicated, overloaded | 2,390,000 to 2,730,000 | 1,300,000 to 1,540,000 | |
| **Keel**, overloaded | 1,680,000 to 1,890,000 | 950,000 to 1,160,000 | [Below](#failover) |
| Baseline, overloaded; no pace passed | | 730,000 to 910,000 | 85 to 4,121 ms |
| Linux with conntrackd, at scale 0.02 | 58,000 to 69,000 | 33,000 to 40,000 | 26 to 31 ms, and about 650 flows lost |

The EPYC's figures for bare and Linux, and the outages of Linux and the baseline, are from [the baseline's record](baseline.md).

## What the later features cost

`434a8c2` and `57c1752` took turns on the Xeon at pace 1.8, far into overload. In eleven pairs the first carried 6.3 to 8.1 M packets/s, with a median of 7.4.
The second carried 5.0 to 7.8, with a median of 7.0. So about 5% has gone, and a bad run is worse than it was. [No one cause was found](0011-bottlenecks.md).

Through a kill and a restart at pace 0.7, shortened and alternately, each passed one run of two. The old code's other run had an outage of 1.4 s, and the new code's a p99 of 2.4 ms.

## Failover

Every run of `harborline-failover.toml` with `ecmp` that went to the end of the workload, from `434a8c2` on. None had a breach. A packet
that is over 10 ms late counts toward an outage, so the long ones are spells of overload, not slow takeovers.

| Machine | Pace | Outage after the kill, restart, pause and resume, ms | p99, ms | Two copies, s | Result |
|---|---|---|---|---|---|
| Xeon | 0.7 | 84, 224, 50, 0 | 0.51 | 3.2 | passed |
| Xeon | 0.7 | 91, 0, 51, 16 | 0.98 | 3.5 | passed |
| Xeon | 0.7 | 37, 18, 36, 25 | 0.36 | 3.0 | passed |
| Xeon | 0.8 | 915, 812, 37, 16 | 5.6 | 4.0 | missed |
| Xeon | 0.85 | 571, 66, 160, 84 | 4.5 | 4.3 | missed |
| Xeon | 0.9 | 3,178, 129, 9,184, 5,130 | 255 | 7.8 | missed |
| Xeon | 1 | 193, 52, 125, 757 | 3.3 | 3.9 | missed |
| Xeon, the final code | 0.7 | 4,354, 163, 367, 28 | 160 | 9.2 | missed |
| Xeon, the final code | 0.7 | 4,446, 0, 36, 22 | 212 | 4.2 | missed |
| Xeon, the final code | 0.7 | 148, 68, 41, 17 | 1.7 | 3.6 | missed |
| Xeon, the final code | 0.6 | 35, 16, 37, 35 | 0.70 | 4.1 | passed |
| Xeon, the final code | 0.6 | 40, 7,028, 259, 971 | 324 | 5.1 | missed |
| Xeon, the final code | 0.6 | 40, 0, 39, 167 | 1.1 | 3.9 | missed |
| Xeon, the final code | 0.5 | 39, 18, 38, 0 | 0.46 | 3.4 | passed |
| Xeon, the final code | 0.5 | 38, 16, 36, 0 | 0.38 | 3.1 | passed |
| Xeon, the final code | 0.5 | 41, 30, 40, 37 | 0.46 | 3.2 | passed |
| EPYC, the best of three | 0.7 | 1,006, 571, 111, 795 | 70 | 6.4 | missed |
| EPYC, the worst | 0.7 | 6,550, 3,903, 6,358, 5,010 | 455 | 10.2 | void |
| EPYC, the worst of three | 1 | 25,215, 11,300, 16,241, 11,248 | 426 | 9.6 | missed |

With four workers on each node, pace 1 passes, and in one run of the final code no outage was over 41 ms: [earlier-scale.md](earlier-scale.md) has the targets for failover and for 48 nodes, and 120 faults.

## Other traffic

| Workload | Result |
|---|---|
| `full-size.toml` | Passes at 7.6 Gbit/s on 4 nodes, with a p99 of 0.38 ms |
| `flood.toml` | Passes, with a p99 of 0.31 ms, while each node is sent a million packets/s to drop |
| `mass-expiry.toml` | Passes, with a p99 of 0.34 ms |
| `big-flow.toml --pin` | One flow of 1.0 M packets/s passes, with a p99 of 0.87 ms |
| A table ten times larger (`--scale 10 --pace 0.06 --warmup 100`) | 67 M flows at 153 B a copy, and 810,000 packets/s a node. The median step of 100 ms has a p99 of 0.52 ms. The run missed its limits, because the warm-up left a backlog |
