# 0313: The packet path beside the last release, and among many nodes

## Beside `dbe260c5`
`59e1cacd` has [0311](0311-parking-a-burst-at-a-time.md), [0312](0312-frames-in-tighter-loops.md), a cheaper life for flows and a new control of overload. The two took turns three times on 32 quiet vCPUs of an EPYC (Zen 3), each with its own lab and rings of 4,096.
Three nodes ran on memif with `--scale 0.333 --seconds 3 --pin --no-io-threads`, after a warm-up of `30 / pace + 3` s. `harborline.toml` had 12 generator threads, and `broadband.toml` had 8, with 6 readers for `ecmp` and 8 for `direct`. Each pace followed from the last run's result.

A cell has the pace, what a core delivered, and the share of new flows refused, in the order of the runs. A star marks a loss of 0.1% or more. The best run that counts is bold. No run had a breach.
The runs in brackets are of a turn in which the guest waited 32 s for its host, against at most 1 s in the others, and are void.

| | `dbe260c5` | `59e1cacd` | Best over best | Aim |
|---|---|---|---|---|
| `broadband.toml`, `ecmp`, Gbit/s | (2.45: 5.2, 0 · 2.74: 5.8, 0) · **3.07: 6.6, 0** · 3.44: 7.5, 7%* | 3.74: 9.0, 0 · 4.19: 10.1, 0.3% · 4.7: 10.9, 21%* · 4.34: 10.6, 0 · 4.47: 10.7, 0 · **4.6: 11.0, 0** | 1.67 | 1.7 |
| The same, `direct` | 3.31: 7.4, 0 · 3.71: 8.1, 0 · **4.15: 9.3, 0** | 5.04: 12.0, 0 · 5.64: 13.8, 0 · **6.32: 15.7, 0** | 1.69 | 1.5 |
| `harborline.toml`, `direct`, M packets/s | (3.02: 0.99, 0 · 3.39: 1.09, 0) · 3.79: 1.28, 0 · **4.25: 1.43, 0** | 5.18: 1.89, 0 · 5.81: 2.09, 2% · 5.48: 2.07, 0 · 5.64: 2.14, 0 · **5.81: 2.15, 0** | 1.50 | 1.6 |
| The same, `ecmp` | 2.59: 0.88, 0 · 2.9: 0.99, 0 · **3.25: 1.14, 0** | 4.61: 1.69, 0 · 5.16: 1.92, 3%* · 4.87: 1.83, 5%* · **4.59: 1.74, 0** | 1.53 | 1.6 |

**These ratios are too high: see [0391](0391-both-knees-bracketed.md).** None of the four aims is shown. The first paces were too low, and there were too few runs to make that up.
- With real frames and `ecmp`, the old knee lies between 6.6 and 7.5, so the ratio is **between 1.47 and 1.67**. It had been 1.29.
- With real frames and `direct`, no run of either build failed, so 1.69 only compares two lower bounds.
- With small frames no run of the old build failed, so those ratios may be lower. The new build passed at the highest pace that it was given with `direct`, so that one may be higher too.
- **Stalls now set the knee for small frames, and not cost.** At 2.15 M packets/s a core the median delay was 0.10 ms, so rounds were short and the workers far from full. The runs that failed had medians of 0.14 to 0.49 ms, and lost a little as well.
  A ring of 4,096 holds 3 ms of such a load. What stalled was not found.

## Instructions, before and after
By `make count` on memif. The later figures include the changes to a flow's life, and 21 instructions that the fast path gained for other kinds of packet.

| | `99f03f1a` | `59e1cacd` |
|---|---:|---:|
| A TCP packet of a live flow | 1,433 | 1,327 |
| The same, handed off whole | 2,119 | 1,980 |
| The same, parked | 3,022 | 2,610 |
| Harborline's average packet | 2,372 | 2,209 |
| The same on VXLAN | 2,117 | 2,055 |

VXLAN has not come back to the 1,933 that it had before bursts were sorted by kind. Sorting a mixed burst takes 46 instructions, and saves branches that the count does not see.

## Many nodes
`keel-count --nodes`, in instructions for a live flow's packet on all the nodes that it meets. The aim is to stay within a quarter of the best.

| Nodes | Packets in a round | Handed off whole | Parked |
|---:|---:|---:|---:|
| 4 | 256 | 1,814 | 2,228 |
| 12 | 256 | 2,014 (+11%) | 2,522 (+13%) |
| 24 | 256 | 2,205 (+22%) | 2,746 (+23%) |
| 48 | 256 | 2,586 (**+43%**) | 3,149 (**+41%**) |

**It holds up to 24 nodes, and not at 48.** About 13 points are the share of packets that is handed off, which rises from 75% to 98%. The rest is one datagram for each peer in each round, at about 3,000 instructions for sealing it, opening it and its frame.
Half of that is the cipher's setup, which valgrind runs in an older form. The datagrams for all peers now share one flush of the ring, with its fence, which a count hardly sees.

A worker near its limit has longer rounds, which share those datagrams among more packets. That was not counted: with 768 packets in a round the mesh shed some, and the run of 48 nodes with 448 was stopped for its memory.

Not built: letting hand-offs for a peer linger for a second round when they are few. That exists for long paths, and would halve the datagrams for about 100 µs of delay.

## DPDK
With `harborline.toml` and `direct`, one run each by `perf`, a packet took 401 ns through DPDK's memif driver and 309 on Keel's own. That is 0.77 of the rate for a worker, and about 0.73 for a core, since the control thread polls.
The driver took 71 ns, the shim 27, and waiting for frames' second lines about 12. Mbufs are now prefetched when they are allocated and before they are sent, and frames as on memif.
