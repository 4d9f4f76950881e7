# Performance up to 0.1.0

This was the manual's page at that release. [The present one](../docs/reference/performance.md) has today's figures.

**The number: 1,090,000 protected packets/s a core**, at pace 1. That is Harborline's peak, 1.25 million packets/s a node, on one worker, and through the failure of one node in four.
It is from `make number` at `67b8015` on the Xeon, by [its whole rule](../docs/dev/bench.md): all six runs passed, and [their reports](../reports) are kept.
That, and every timing on this page but those of [the next section](#what-the-fixes-cost), is from before the [fixes of bugs](bugs), which by `008f06b` had added 12% to a packet's instructions.

| Workload | Packets/s a core | Median latency, ms | p99, ms | Longest outage, ms | Two copies again, s | Most cores on one node |
|---|---|---|---|---|---|---|
| `harborline.toml` | 1,103,067; 1,090,482; 1,103,744 | 0.25, 0.28, 0.28 | 0.52, 0.64, 0.58 | 0, 42, 0 | | 1.55 |
| `harborline-failover.toml` | 1,128,141; 1,133,588; 1,155,895 | 0.29, 0.27, 0.26 | 0.76, 0.64, 0.54 | 65, 33, 62 | 1.47, 1.44, 1.27 | 2.21 |

It was 1,102,585 at `d3ad803`, and 1,138,075 at `0c72d6b` (`reports/before-parking-*`). Since then [parking](0046-parking.md) has added 1% of instructions, and the machine's own speed varies by more than the difference.
One series in between, at `360ea54`, did not pass.

A node uses a second core only while its worker is under pressure ([journal](0037-a-new-copy-in-spare-time.md#a-second-core-on-demand)). That time counts in the number.
Latency is from a packet's scheduled time to its delivery, so it includes the generator's delays and the wire's.

**The wire is not a network card.** It is VXLAN over veth and a bridge, with segmentation offload, so one send carries a whole batch of datagrams. [Below](#against-linux) is a figure with one datagram to a send.

There were two kinds of virtual machine, each of 32 vCPUs: a Xeon and an EPYC (Zen 3). On both, a vCPU is half a core, and runs at little more than half speed while its host uses
the other half. That decides which runs pass ([journal](0012-half-a-core.md)). Unless a line says otherwise it is of `d3ad803` on the Xeon, with 4 nodes, scale 1, `ecmp` and one worker.

## What the fixes cost

`722cfc6`, from before the fixes, and `cf1a58f`, from after them, each made the six full runs of `make number` at pace 1, with new seeds, on one EPYC (32 vCPUs, family 25, model 1).
The two commits alternated: in each of three rounds, one ran both workloads and then the other did, each with its own generator. No run was void, and none had a breach or an unjudged flow.

| Workload | Commit | Round | Packets/s a core | p99, ms | Longest outage, ms | Most cores on one node | Flows with three probes dropped | Other limits missed |
|---|---|---|---|---|---|---|---|---|
| `harborline.toml` | `722cfc6` | 1 | 856,184 | 1.99 | 18 | 1.93 | 0 | p99 |
| | | 2 | 969,288 | 1.84 | 11 | 1.80 | 0 | p99 |
| | | 3 | 896,518 | 2.70 | 17 | 2.03 | 0 | p99 |
| | `cf1a58f` | 1 | 879,242 | 2.11 | 11 | 1.98 | 25,119 | p99 |
| | | 2 | 722,686 | 9.54 | 418 | 2.26 | 1,353,875 | p99, outage, loss, refused |
| | | 3 | 902,715 | 3.10 | 100 | 1.90 | 118,614 | p99, refused |
| `harborline-failover.toml` | `722cfc6` | 1 | 928,275 | 3.23 | 272 | 2.43 | 0 | p99, loss, refused |
| | | 2 | 749,076 | 14.59 | 2,259 | 2.58 | 0 | p99, outage, loss, refused |
| | | 3 | 952,538 | 2.99 | 30 | 2.37 | 0 | p99 |
| | `cf1a58f` | 1 | 831,188 | 6.37 | 485 | 2.85 | 369,649 | p99, outage, loss, refused |
| | | 2 | 785,865 | 14.21 | 1,281 | 2.66 | 192,970 | p99, outage, loss, refused |
| | | 3 | 862,225 | 7.30 | 285 | 2.52 | 94,176 | p99, refused |

**By the rule of `make number`, neither commit has a number at pace 1 on this machine:** each passed none of its six runs. The EPYC has only ever passed at pace 0.6, and these figures cannot be compared with the Xeon's.

The median of packets/s a core fell by 2% on `harborline.toml` and by 10% on `harborline-failover.toml`. Both are within the range of `722cfc6`'s own runs, so three runs do not settle the cost.

**One difference is clear.** In all six runs of `cf1a58f`, and in none of `722cfc6`, live flows had three tries of a probe dropped, which `make number` counts as a failure and not just a missed limit. That was [a cost of reviewing quiet flows](bugs/bench-probes-dropped.md), which Keel no longer does for those that subscribers opened.

Since neither passed, the two then alternated on `harborline.toml` alone at pace 0.6, on an EPYC of the same kind. No run was void, or had a breach, an unjudged flow or a flow with three probes dropped.

| Commit | Round | Packets/s a core | p99, ms | Longest outage, ms | Most cores on one node | Verdict |
|---|---|---|---|---|---|---|
| `722cfc6` | 1 | 658,479 | 0.71 | 0 | 1.41 | passed |
| | 2 | 664,861 | 0.79 | 0 | 1.43 | passed |
| | 3 | 650,665 | 0.81 | 0 | 1.39 | passed |
| `cf1a58f` | 1 | 625,644 | 0.89 | 0 | 1.51 | passed |
| | 2 | 634,751 | 0.88 | 0 | 1.74 | passed |
| | 3 | 610,499 | 1.70 | 606 | 1.88 | missed p99 and outage |

**At pace 0.6 the fixes cost 5% of packets/s a core,** by the medians, and the ranges do not overlap. In the run that missed, the vCPUs waited 2.0 s in all for the host, against 0.15 to 0.34 s in the others, which may be the cause.
It counts all the same, so `cf1a58f` has no number at this pace either. `harborline-failover.toml` was not run at it, so nor is one shown for `722cfc6`.

## The targets

These were set before the work began. A pace passes when both workloads pass three times in a row.

| | At `27eb644` | Required | Goal | Result | |
|---|---|---|---|---|---|
| The number | 560,000 | 1,100,000 | 2,500,000 | 1,102,585, and 1,138,075 at `0c72d6b`. The latest series is 1% short | met, barely |
| The pace that passes on the EPYC | none | 0.6 | 1 | 0.6, with 650,000 packets/s a core, at `6435913`. No higher pace was tried | met |
| The same with no second core (`--no-io-threads`) | | 0.8 | 1.5 | At 0.8, five runs of six passed. One had a p99 of 1.10 ms | missed |
| The same with `direct` steering | under 1 | 1.3 | 3 | At 1.3, five of six. One had a p99 of 1.42 ms | missed |
| Saturated packets/s a core, against `27eb644` | | 1.3× | 1.8× | 1.65 and 1.71×, [on the EPYC](#in-overload) | met |
| The same against this code with no replication | 68% | 75% | 90% | 66 and 65%, [on the EPYC](#in-overload) | missed |
| ns a packet outside the kernel, both copies | 342 | 260 | 150 | 290 to 303, on a timer that gave 377 before. In proportion that is 263 to 275 | missed |
| `make count`, Harborline's average packet | 2,720 | 2,100 | 1,200 | 2,098. Parking has since made it 2,122, and the [fixes of bugs](bugs) 2,380 at `008f06b` | met then, and missed now |
| Added latency at pace 1, median and p99 | 300, 1,070 µs | 300, 700 | 120, 300 | At most 285 and 527 with no fault. With faults, 277 and 883 | met with no fault |
| Worst outage at pace 1 | 0.5 to 15 s | 300 ms | 50 ms | 63 ms | met |
| Two copies again at pace 1 | about 4 s | 2 s | 0.5 s | 0.84 to 1.07 s | met |
| Memory for a copy of a flow | 187 B | 200 | 128 | 204 to 208 | missed |
| Log bytes a packet | 34 | 40 | 20 | 25 to 28 | met |

With `--no-io-threads` the worker has one CPU. The node's other threads were not confined to it, and take a few percent of another.
The `direct` series was of a later build, with a draft of the change for [long paths](0043-a-long-and-lossy-path.md).

## Where the time goes

From [`make stages`](../docs/dev/stages.md), at pace 1 with rounds of 150 µs. Before is `517538b`, and after is `14fadea`; they ran side by side. Each figure includes the timer's own cost, about 20 ns in all.

| ns a packet | Before | After |
|---|---|---|
| The round itself | 11 | 8 |
| Unwrap, steer, copy for the hand-off | 41 | 31 |
| Encrypt and decrypt | 22 | 22 |
| Sort what peers sent | 9 | 8 |
| Parse and look up | 66 | 58 |
| Process, log, hold, open flows | 84 | 67 |
| Expiry | 41 | 24 |
| Seal batches | 6 | 7 |
| Backup | 77 | 49 |
| Release | 19 | 15 |
| **Outside the kernel** | **376** | **290** |
| Kernel: receive from routers | 66 to 82 | about the same |
| Kernel: between nodes | 86 to 102 | about the same |
| Kernel: send to routers | 47 to 58 | about the same |

What is left is flat. The kernel takes over two fifths. The look-up and the backup mostly [wait for memory](0039-waiting-for-memory.md#what-is-left). Replication itself is the backup, the gate, the deltas, and
part of the cipher and of the sends between nodes. By estimate that is a quarter of a packet's time on the Xeon, and more on the EPYC, where a send costs over twice as much.

The journal has each step, and what failed: [the new copy and the second core](0037-a-new-copy-in-spare-time.md), [the fast path](0038-the-fast-path.md), and [memory](0039-waiting-for-memory.md).

## Latency against load

One short run at each pace, with no fault. Up to 1.5 all were within the limits, on 4.5 to 4.6 cores.

![Latency against load](latency.svg)

```
sudo keel-lab bench workloads/harborline.toml --nodes 4 --pin --warmup 20 --seconds 8 --pace P
```

## In overload

`27eb644` and `2f05889` took turns on the EPYC, with `--pace 2.2 --warmup 15 --seconds 8 --threads 8`. Every run lost packets, and none had a breach. In the third round the host took CPU away.

| Packets/s a core | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `27eb644` | 783,000 | 842,000 | 580,000 (void) |
| `2f05889`, with `--no-io-threads` | 1,295,000 | 1,442,000 | 714,000 (void) |
| `2f05889`, with I/O threads | 882,000 | 1,119,000 | 467,000 (void) |
| `2f05889`, with no replication | 1,948,000 | 2,214,000 | 1,967,000 |

A second core carries more, but not twice as much: 7.6 and 9.5 million packets/s in the first two rounds, against 5.9 and 6.6 without.

The old generator cannot drive today's nodes, since it reads their status in an older format. The code that makes its batches, sizes and arrivals has not changed since `27eb644`, and both used the same number of threads.

The first baseline, `614ba49`, and `6435913` took turns on the EPYC in the same way, with no I/O threads and each with its own generator:

| Packets/s a core | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `614ba49` | 618,000 | 590,000 | 524,000 |
| `6435913` | 1,690,000 | 1,380,000 | 1,500,000 |

That is 2.3 to 2.9 times as many. Under less overload the baseline [once did better](earlier-performance.md), with up to 755,000. Its third run reported lost flows, which its judge could not tell from overload.

Both tables are from before an overloaded node [refused new flows](0045-refusing-new-flows.md), and their reports were not kept.

## Against Linux

`make compare` finds the highest load that each carries within the same limits, to within a tenth. Both send one datagram at a time, and there is no fault.

| | Packets/s | Cores | Packets/s a core | p50, p99, ms |
|---|---|---|---|---|
| Keel, on 4 nodes | 519,000 | 4.44 | 117,000 | 0.32, 0.65 |
| Linux with conntrackd, as a pair | 128,000 | 1.65 | 78,000 | 0.10, 0.23 |

That is one search for each (`reports/compare-*-highest.json`). Linux sends a packet before its state is copied, so it is quicker, and [loses flows](scale-of-0.1.0.md#failover-times-on-a-quiet-cluster) in a failure.

## Real frames

With `node.park_from_bytes = 256`, a large packet stays at the node where it arrived, and only its headers go to the owner. With the twenty sizes of `broadband.toml`, in three alternating runs at `67b8015`, saturated nodes then carried 1.15, 1.43 and 1.38 times as much as when every packet went whole:
455,000 to 660,000 packets/s each. Hand-offs fell from about 630 bytes a packet to 80. [The journal](0046-parking.md) has other sizes, and the cost in latency.

It is not yet the default, because the bench cannot judge the order of a flow that leaves from two nodes. With it, `broadband.toml` at pace 0.5 on two workers lost 0 to 0.005% of packets in three runs, where it once lost 5%.
None passed: p99 was 1.5 to 5.0 ms, and 5 to 157 packets were counted as reordered. A fourth run was void.

## Other traffic

These are from before parking. None of them passes with one worker. They are overloaded at pace 0.5, and the table gives the range of three alternating runs on the EPYC.

| | `27eb644` | After the speed work | Once new flows were refused first |
|---|---|---|---|
| `surge.toml`: packets lost | 58 to 64% | 27 to 36% | 1.3 to 3.0% |
| Two copies again | 29 to 31 s | 13 to 16 s | 9 to 10 s |
| `broadband.toml`: packets lost | 44 to 51% | 17 to 26% | 0.4 to 1.7% |
| p99 | 170 to 182 ms | 360 to 983 ms, mostly in the generator's own queue | 58 to 80 ms |
| `hot-pool.toml`: packets lost | 7 to 9% | 3 to 9% | |
| New flows refused | 60 to 63% | 27 to 44% | |

The middle column was run against each of the others, and some of its runs were void. In the last, two thirds or more of new flows are refused: [the journal](0045-refusing-new-flows.md) has the price, and each run.

[Earlier figures](earlier-performance.md) are in the journal. [scale-of-0.1.0.md](scale-of-0.1.0.md) has failover times and 48 machines.
