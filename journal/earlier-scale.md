# Failover times and 48 nodes, before kept copies

These figures were once in [docs/reference/scale.md](../docs/reference/scale.md), which has today's. They are of earlier code, with fixed timers, and most of their reports were not kept.

The machines, the wire and their limits are those of [performance.md](earlier-performance.md). The failovers are at scale 1 and pace 1, on 4 nodes.
**They take four workers on each node to pass.** With two, an heir is now and then overloaded.

| | Required | Goal | Result | |
|---|---|---|---|---|
| Outage: kill, pause, isolation, one-way or pairwise cut | 300 ms, every time | 50 ms | At most 103 ms in 100 faults. With two workers, over 300 ms in 5 of 100 | met |
| Median outage of a kill | 50 ms | 20 ms, and below the peer | 41 ms. The peer takes 23, and loses flows | met |
| With etcd's leader on the failed server | 300 ms, every time | 50 ms | Median 43 ms, at most 130. With two workers, 398 once | met |
| Outage with 1.7 M flows on the node against 17,000 | within 20 ms | the same | Medians of 41 and 36 ms, with two workers | met |
| Failovers with no fault in an hour at peak | 0 | 0 | None, in [one run](#an-hour-at-peak) | met |
| Back to two copies | 10 s | 1 s | 1.0 to 2.1 s, within the limits on latency and loss | met |
| Drain, rejoin, adding a node, restarting each in turn | no flow lost, loss within limits | no packet lost | No flow lost in two runs. One lost no packet; the other lost 0.006% | in part |
| 48 nodes and 80 M flows on one machine, no breach | 15 M packets/s | 60 M | 15.0 M with no loss, but void: the generator was 2.7 ms late | met, with that caveat |
| CPU for each packet, 48 nodes against 4 | 1.5× | 1.1× | 1.14×: 0.98 against 0.86 µs with `direct`, and 1.21 against 1.06 with `ecmp` | met |

![Throughput and latency through a kill, at pace 0.7 on the Xeon](../docs/failover.svg)

## Twenty faults of each kind

At `9caf0cf`, on the EPYC, with 6.8 M flows and 5 M packets/s. A packet over 10 ms late counts toward an outage, so a spell of overload does too.
No run had a breach. All six with four workers passed; five of the six with two missed p99, with 1.5 to 2.0 ms.

```sh
scripts/outage-workload kill 20 >outage.toml
sudo keel-lab bench outage.toml --nodes 4 --workers 4 --warmup 25
```

| Fault | Four workers, ms | Two workers, and 12 s between faults, ms |
|---|---|---|
| `kill` | 36 37 38 38 39 40 40 41 41 41 42 43 44 45 64 68 70 71 74 77 | 36 36 39 39 40 40 41 41 41 41 41 41 42 42 43 43 53 65 124 1130 |
| `leader` | 37 39 39 39 39 40 40 41 41 41 45 45 46 49 57 58 105 108 116 130 | 35 37 38 38 38 39 39 39 40 41 42 43 43 54 57 60 62 151 247 398 |
| `pause` | 36 37 37 37 38 38 39 40 40 41 41 42 42 43 43 44 44 44 71 86 | 36 37 37 37 37 38 38 39 39 39 39 40 40 42 43 43 50 51 68 92 |
| `isolate` | 34 35 38 39 39 39 39 40 40 40 40 41 41 41 42 42 42 42 43 54 | 35 36 37 37 38 40 40 40 40 42 43 45 55 61 69 172 193 197 585 1044 |
| `deaf` | 58 59 60 61 62 62 63 63 63 64 64 65 69 79 80 80 83 83 96 103 | 57 59 60 61 61 61 62 62 74 77 79 81 89 93 96 182 185 209 347 490 |
| `cut` | 73 74 75 75 78 78 78 79 79 79 79 80 80 80 80 80 80 80 81 83 | 72 73 75 75 75 76 77 77 77 78 78 78 78 80 80 80 81 82 82 82 |

A node's return cost at most 50 ms with four workers. With two it cost up to 57, and once 790. Kills at scale 0.01, on the same machine:

| | Outages, ms | Breaches |
|---|---|---|
| Keel | 32 32 32 33 33 34 34 34 35 36 36 36 37 37 37 38 38 39 45 69 | None |
| Linux with conntrackd (`--subject peer`) | 19 20 21 22 22 23 23 23 23 23 23 24 24 25 26 26 27 27 27 28 | 659 flows lost, 12 remapped, 3,536 packets let in that should not have been |
| Keel at `57c1752`, on the Xeon (`make outages`) | 29 29 31 32 33 33 34 34 34 37 38 38 38 40 41 41 41 42 44 68 | None |
| Linux with conntrackd, likewise | 19 21 22 22 23 23 23 24 25 26 26 27 27 28 28 28 29 29 30 31 | 751 flows lost, 3,477 packets let in, 5,270 ports given out too soon, 38,351 counters behind |

## An hour at peak

At `c34d5ba`, on the Xeon, with no fault. It passed: 5.0 M packets/s, no breach, no failover, and a p99 of 0.38 ms. One stall of 157 ms lost 12,579 of
18,000 million packets. The memory of all nodes and etcd went from 2,888 MB in the first quarter to 2,899 in the last. The generator needs about 15 GB by the end.

```sh
sed 's/^seconds = 60$/seconds = 3600/' workloads/harborline.toml >hour.toml
sudo keel-lab bench hour.toml --nodes 4 --workers 4
```

## Restarting every node

`harborline.toml` on the Xeon with two workers, while `keel-lab stop` and `start` went round the nodes. The last was removed with `keel forget`, and joined again.
Each stop and each start took 3 to 5 s. One run lost no packet. The other lost 15,875, in half a second at about the time of the removal, and its last node was never started.
Both missed p99, with 1.2 and 3.4 ms.

## 48 nodes on one machine

`harborline-failover.toml` at scale 1, on the Xeon: 4 M subscribers and 80 to 97 M flows, at 144 to 158 bytes a copy.
The table stays full as the pace falls. On so crowded a machine the bench now chooses three shards a node and rounds of 1.5 ms.

```sh
sudo keel-lab bench workloads/harborline-failover.toml --nodes 48 --steering direct --pace 0.25 --warmup 50 --threads 13
```

| Steering | Shards a node | Pace | Rounds, µs | M packets/s | Loss | p50, p99, ms | Worst outage, s | Two copies, s | Notes |
|---|---|---|---|---|---|---|---|---|---|
| `direct` | **3** | 0.25 | 1,500 | 15.0 | 0 | 4.4, 19 | 1.8 | 9.3 | No breach; void |
| `ecmp` | **3** | 0.25 | 1,500 | 14.9 | 0.27% | 12, 199 | 9.0 | 37 | No breach; void; two false failovers |
| `direct` | 6 | 0.18 | 1,500 | 10.8 | 0 | 4.3, 17 | 0.75 | 6.2 | No breach |
| `direct` | 6 | 0.25 | unpaced | 13.3 | 6.8% | 21, 991 | 43 | 11 | Void; only the kill |
| `direct` | 6 | 0.25 | 700 | 13.7 | 6.7% | 3.7, 963 | 28 | 7.5 | Void |
| `direct` | 6 | 0.25 | 2,000 | 15.0 | 0.16% | 13, 494 | 13 | 33 | Void; **56,388 lost flows** |
| `direct` | 6 | 0.25 | 2,000 | 14.9 | 0.8% | 24, 713 | 35 | 26 | Void; two false failovers |

The figures for CPU compare the first two lines with `harborline.toml` on 4 nodes, at the same pace and with the same shards and rounds. Each is one run.
[The journal](0013-placement.md) has the simulator's census of up to 500 nodes.

The lost flows are not explained for certain. As that run ended, latency was passing the second after which a probe counts as lost,
so we believe that the flows were there. The judge of that time could not tell a late probe from a lost flow. [It now can](../docs/dev/bench.md#how-lost-flows-are-found), but the run has not been repeated.

## On separate virtual machines

At `a69ec10`, with an MTU of 1500, `ecmp`, and a fixed failure timeout of 200 ms. **No run had a breach or a false failover**, and
all were void, because the generator was 1 to 2 ms late. Lateness swamps the bench's outage here, so the table gives how long packets were lost for, at most.

| Nodes | Packets/s | p50, p99, ms | The network's round trip: median, p99, worst, ms | Pause | Partition | Machine destroyed |
|---|---|---|---|---|---|---|
| 8 | 98,000 | 9, 30 | 2.3, 11, 41 | 0.6 s | 0.4 s | 0.4 s |
| 48 | 115,000 | 6, 36 | 1.7, 15, 77 | 0.6 s | 0.6 s | 0.6 s, with etcd's leader |
| 48 | 302,000 | 16, 53 | 4.3, 28, 107 | | | 0.4 s |

Two copies were back within a second each time. In the first two runs, a link that lost 2% caused no failover, and a drain lost no packet
at 8 nodes and about 20 at 48.

With [a slice of the generator beside each node](../docs/dev/bench.md#a-slice-beside-each-node), 8 such machines have since carried 10 M packets/s with `direct` steering and 5 M with `ecmp`,
through a kill and a pause, with no breach. No run met every limit, and with `direct` the longest that a flow lost packets for varied from 0.1 to 1.2 s. [The journal](0040-a-slice-beside-each-node.md#measured) has
all the runs. [0044](0044-forty-eight-machines.md) has those on 48.
