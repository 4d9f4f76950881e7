# 0420: The number on rings, and why pace 1 misses

Three releases had had no number, and [0391](0391-both-knees-bracketed.md) did not record why the failover missed at pace 1. These are all the runs that followed, on six virtual machines, A to F, each with 32 vCPUs of an AMD EPYC (family 25, model 1).
**None had a breach or a false failover.** "Stolen" is the time for which the guest's CPUs waited for the host's. We call a run void from 10 s, whatever it showed, though the bench itself cannot tell.
Seeds that are not given were not kept. A throwaway patch printed each node's drops for every fifth of a second.

| Build | What it has |
|---|---|
| `aeabb11f` | Rings of 4,096 |
| `588b6643` | Rings of 16,384, and a slow spell starts no overload ([0410](0410-slow-spells-and-long-rings.md)) |
| `6023028f` | Also the reuse of buffers |
| `ae569bc3` | Also new flows saved through a takeover. These three were built before they were rebased |
| `12398671`, `cefd3d9f` | The release's packet path. The bench also had the readers below |

## The failover

    keel-lab bench workloads/harborline-failover.toml --nodes 4 --wire memif --pace P --seed S

Every one missed. The limits are 1 ms, and 0.001% for both loss and refusals.

| Machine | Build | Pace | Seed | Stolen, s | p99, ms | Lost, % | Refused, % | Outage, ms: kill, restart, pause, resume |
|---|---|---|---|---|---|---|---|---|
| A | `aeabb11f` | 1 | 236881 | 143, void | 6.6 | 0.57 | 20 | 86, 200, 105, 48 |
| A | | 1 | 30720 | 24, void | 3.6 | 0.24 | 17 | 95, 39, 103, 34 |
| A | | 1 | 301253 | 0.1 | 0.68 | 0 | 0.0046 | 27, 0, 22, 0 |
| A | | 1.2 | 67589 | 0.2 | 2.9 | 0.36 | 5.5 | 71, 31, 81, 62 |
| B | `588b6643` | 1 | 22319 | 32, void | 4.0 | 0.28 | 10 | 141, 110, 29, 0 |
| B | | 1.1 | 180411 | 22, void | 4.4 | 0.32 | 11 | 109, 26, 28, 142 |
| B | | 1.2 | 250288 | 53, void | 5.0 | 0.51 | 16 | 129, 129, 45, 44 |
| C | `6023028f` | 1 | 247649 | 0.3 | 1.58 | 0.054 | 0.61 | 107, 51, 75, 55 |
| C | | 1.1 | 133856 | 0.5 | 2.8 | 0.15 | 3.7 | 74, 71, 84, 52 |
| C | | 1.05 | 106686 | 7.5 | 4.4 | 0.23 | 9.1 | 152, 163, 56, 34 |
| D | `ae569bc3` | 1 | 17202 | 0.3 | 0.96 | 0.022 | 0.082 | 67, 0, 49, 0 |
| D | The same, `ring_slots=4096` | 1 | 301655 | 0.2 | 0.61 | 0.0086 | 0.037 | 38, 0, 23, 0 |
| E | `aeabb11f` | 1 | 240413 | 0.2 | 1.37 | 0.010 | 0.036 | 27, 83, 26, 0 |
| E | `12398671` | 1 | 22417 | 0.3 | 1.05 | 0.043 | 0.33 | 33, 0, 89, 20 |
| E | `aeabb11f` | 1 | 51888 | 0.3 | 1.79 | 0.068 | 1.24 | 39, 45, 85, 40 |
| E | `12398671` | 1 | 141365 | 0.2 | 1.35 | 0.015 | 0.11 | 43, 0, 27, 179 |
| E | `aeabb11f` | 1 | 88898 | 0.2 | 1.50 | 0.015 | 0.27 | 36, 104, 24, 8 |
| E | `12398671` | 1 | 256826 | 0.2 | 1.65 | 0.042 | 0.52 | 118, 38, 32, 0 |

- **The cause is a lack of headroom.** At pace 1 each of three survivors takes 1.67 M packets/s. That is about 80 to 90% of a worker's knee with `ecmp`, in a table over four times as large as the knee's. In the quiet runs one survivor sheds 10,000 to 300,000 packets, most often 0.2 to 0.7 s after a takeover, while it copies. Then new flows are refused on all three. It also happens with no copy under way, and as shards move back.
- **Wrong guess: `subscribers.max`.** It only warns. All the refusals were `overloaded`.
- **The long rings show no gain in a failover.** On E, by turns, the two builds' ranges overlap in everything. The worst outages were 83 to 104 ms before and 89 to 179 after, since a packet that waits 10 ms counts as out. They cost 85 MB a node. Just past the knee they lose less (see `he` below).
- **Wrong guess: that stolen time was the host supplying memory**, since A and B were noisy only at first. From C on we touched 104 GB beforehand, and waited for a quiet moment before each run. D was then noisy for eight minutes in the middle.
- Machines differ with nothing stolen: `aeabb11f` had a p99 of 0.68 ms on A, and 1.4 to 1.8 on E. So only runs by turns compare builds.

## `scripts/number`

| Machine, build, pace | Workload | Seed | Stolen, s | Packets/s/core | p99, ms | Lost, % | Refused, % | Outage, ms | |
|---|---|---|---|---|---|---|---|---|---|
| D, `ae569bc3`, 0.85 | harborline | 1799585834 | 0.1 | 970,344 | 0.31 | 0 | 0 | 0 | pass |
| | | 1799585835 | 50 | 952,665 | 1.18 | 0 | 0 | 9 | **miss** |
| | | 1799585836 | 95 | 939,903 | 1.50 | 0 | 0 | 62 | **miss** |
| | failover | 1799585837 | 40 | 1,011,298 | 1.66 | 0.011 | 0.70 | 77 | **miss** |
| | | 1799585838 | 5.4 | 1,014,989 | 0.83 | 0 | 0 | 29 | pass |
| | | 1799585839 | 1.1 | 1,021,691 | 1.17 | 0.0004 | 0.33 | 177 | **miss** |
| F, `cefd3d9f`, 0.75 | harborline | 1799588739 | 0.1 | 852,559 | 0.31 | 0 | 0 | 0 | pass |
| | | 1799588740 | 0.1 | 854,783 | 0.28 | 0 | 0 | 0 | pass |
| | | 1799588741 | 0.1 | 852,907 | 0.30 | 0 | 0 | 0 | pass |
| | failover | 1799588742 | 0.1 | 899,664 | 0.43 | 0 | 0 | 29 | pass |
| | | 1799588743 | 0.1 | 900,616 | 0.41 | 0 | 0 | 29 | pass |
| | | 1799588744 | 0.1 | 902,601 | 0.40 | 0 | 0 | 30 | pass |
| F, `cefd3d9f`, 0.7 | harborline | 1799589476 | 0.1 | 795,653 | 0.24 | 0 | 0 | 0 | pass |
| | | 1799589477 | 0.1 | 791,453 | 0.30 | 0 | 0 | 0 | pass |
| | | 1799589478 | 0.2 | 791,155 | 0.31 | 0 | 0 | 0 | pass |
| | failover | 1799589479 | 0.3 | 840,187 | 0.40 | 0 | 0 | 28 | pass |
| | | 1799589480 | 0.1 | 838,165 | 0.38 | 0 | 0 | 25 | pass |
| | | 1799589481 | 0.1 | 833,749 | 0.41 | 0 | 0 | 41 | pass |

**The number is 852,559 at pace 0.75**, with at most 1.68 cores on one node, and two copies again within 1.5 s. Pace 1 is missed. Pace 0.85 was not tried on a quiet machine, and 0.8 not at all.
Before each run the script's command waited, for 8 to 20 s at most, for a moment at which the host took nothing.

## Two workers

    keel-lab bench workloads/W.toml --nodes 4 --workers 2 --wire memif

`national` also had `--scale 0.016 --pace 5 --warmup 65`.

| Machine, build | Workload | Threads + readers | Stolen, s | p99, ms | Lost, % | Refused, % | Outage, ms | |
|---|---|---|---|---|---|---|---|---|
| A, `aeabb11f` | broadband | 7 + 0 | 340 | 39 | 0.58 | 0.81 | 1,345 | void |
| | hot-pool | 9 + 0 | 180 | 35 | 20 | 99 | 585 | void |
| | surge | 18 + 0 | 299 | 27 | 4.5 | 72 | 790 | void |
| | national | 16 + 0 | 0.3 | 1.8 | 0.035 | 0.0009 | 3,272 | **miss** |
| B, `588b6643` | broadband | 6 + 8 | 0.3 | 0.32 | 0 | 0 | 42 | pass |
| C, `6023028f` | hot-pool | 9 + 0 | 0.5 | 19 | 1.4 | 34 | 186 | **miss** |
| | national | 9 + 8 | 6.2 | 0.49 | 0 | 0 | 93 | pass |
| E, `12398671` | broadband | 7 + 8, by default | 0.5 | 0.43 | 0 | 0 | 25 | pass |

`national`'s miss was the bench's: with three nodes left its lanes read too late, and the nodes dropped 211,000 packets as `send_failed`. So the bench now adds a reader for each worker that sends over 3 Gbit/s.
`hot-pool`'s is Keel's: 16 M new flows were refused as `overloaded` and 10 M as `pool_full`, and its first phase already had a p99 of 5 ms. `surge` has no valid run. No workload was run three times in a row.

## Knees

The commands and columns are those of 0391, with new seeds, and then the seconds stolen.
```
B, 588b6643
he 4.60 1.389M 0.72G c3.49 r27.86 l0.060 m1.27 7.0
hd 6.70 2.347M 1.21G c3.41 r13.06 l0.119 m0.70 2.7
nf 3.50 0.370M 0.19G c3.46 r36.84 l0.000 m0.67 5.5
he 4.26 1.606M 0.83G c3.33 r0.00 l0.000 m0.13 0.1 ok
hd 6.20 2.347M 1.21G c3.32 r0.00 l0.000 m0.12 0.1 ok
nf 3.24 0.483M 0.25G c3.35 r0.00 l0.000 m0.19 0.1 ok
he 4.43 1.665M 0.86G c3.27 r0.00 l0.000 m0.13 0.0 ok
hd 6.45 2.470M 1.27G c3.28 r1.66 l0.117 m0.12 0.0
nf 3.37 0.510M 0.26G c3.30 r0.00 l0.000 m0.16 0.0 ok

E, by turns
aeabb11f he 4.40 1.634M 0.84G c3.36 r0.00 l0.000 m0.18 0.1 ok
12398671 he 4.40 1.641M 0.85G c3.34 r0.00 l0.000 m0.20 0.0 ok
aeabb11f he 4.75 1.764M 0.91G c3.36 r0.16 l0.045 m0.20 0.1 ok
12398671 he 4.75 1.778M 0.92G c3.33 r0.00 l0.000 m0.21 0.0 ok
aeabb11f he 5.24 1.929M 1.00G c3.37 r5.55 l0.907 m0.39 0.1
12398671 he 5.24 1.994M 1.03G c3.30 r0.48 l0.141 m0.16 0.0
```
Two more runs were overloaded under `perf`: `he` at 4.4 on B, with 17 s stolen, and `hot-pool` on three nodes at 2.5 on C. Their profiles were flat. The cipher had 8% and 6%, and no function of Keel's had over 7%.

## A lost zone of 24 nodes

One run on F had the traffic of `scripts/scale-workload sites` on VXLAN, with `--nodes 24 --zones 3 --scale 0.003 --warmup 5 --canaries` and seed 130303. Each zone's eight nodes were killed in turn, at 2, 19 and 36 s, and the first two zones were restarted 6 s later.
The losses cost 57, 82 and 66 ms, with two copies again after 0.3 s, and the returns 41 and 115 ms. **The bench called it void**: its generator was 1.06 ms late at the 99th percentile, and the p99 was 3.3 ms. The nodes used 15 cores, and 1.1 s were stolen.

## Not run

The ratios against `dbe260c5`, the median latency, and 54 million flows a node. They were to follow the pass at 0.75, but a mistake in the driving script took that for a failure, and ran 0.7 in their place. So 0391's ratios stand, and all four are still missed.
