# Performance before the packet path was rebuilt

These were the manual's figures until [0230](0230-the-packet-path-from-above.md). All are from 32 vCPUs of an EPYC, with both copies and the cipher, and with four nodes of one worker unless a command says otherwise. [0142](0142-a-quiet-machine.md) has each run.

## Every wire

What one core delivers. The nodes are overloaded on purpose, and refuse up to 79% of new flows, so **these are no figures to size by**.
Small frames are those of `harborline.toml`, of 64 to 70 bytes. Real frames are those of `broadband.toml`, of 800 on average. A range is of two or three runs, and any other figure of one.

| Wire | Steering | Small frames, M packets/s | Real frames, Gbit/s |
|---|---|---|---|
| memif | `direct` | 1.8 to 2.4 | 11.5 to 13.2 |
| memif | `ecmp` | 1.4 to 2.1 | 7.9 to 9.5 |
| DPDK, on its memif driver | `direct` | 1.8 | 7.3 |
| DPDK, on its memif driver | `ecmp` | 1.3 | 5.2 |
| AF_XDP, on veth | `ecmp` | 0.14 † | 0.8 † |
| VXLAN, with many datagrams to a send, which no router does | `ecmp` | 1.3 to 1.4 | 1.7 † |
| VXLAN, with `--single-datagrams` | `ecmp` | 0.09 † | 0.4 † |

These runs also ended before UDP flows began to expire, so they are above [what a core carries](../docs/dev/bench.md#the-most-that-a-core-carries). Each is the best of a few paces:

```sh
sudo keel-lab bench workloads/harborline.toml --pace 2.5 --nodes 4 --wire memif --steering direct --warmup 8 --seconds 3 --set wire.memif.checksum_offload=false
```

The nodes verified TCP's checksums themselves. Real frames on rings had `--threads 9 --readers 4`. Figures with † are of [an earlier version](baseline.md#every-wire-and-the-baseline-again).

## Latency

At 1.25 M small packets/s for each node, with `ecmp`, nothing was lost or refused. The times include the generator's own.

| Wire | p50, ms | p99, ms |
|---|---|---|
| memif | 0.22 | 0.45 to 0.61 |
| memif, with 50 µs added to a round trip between nodes (`--delay-us 25`) | 0.28 | 0.47 |
| DPDK, on its memif driver | 0.25 | 0.69 |

```sh
sudo keel-lab bench workloads/harborline.toml --nodes 4 --wire memif --warmup 11 --seconds 3
```

## New flows

On memif with `direct`, a core opens and expires **0.57 M flows a second**, with next to none refused, in two runs of three. The third gave 0.46 M, and refused a third. On DPDK it is 0.45 M.

```sh
sudo keel-lab bench workloads/new-flows.toml --nodes 4 --wire memif --steering direct --warmup 8 --seconds 3 --pace 1.3
```

## IPv6

On memif with `ecmp`, an overloaded core delivered 1.35 M small packets/s through the IPv6 firewall and 1.40 M through NAT64, in one run each. That is about three quarters of NAT44's rate.

```sh
sudo keel-lab bench workloads/harborline.toml --nodes 4 --wire memif --warmup 8 --seconds 3 --pace 1.55 --family nat64
```

## Overload

Three nodes on memif with `direct` ran `harborline.toml` at pace 1.5, with a phase of 10 s at `load = 3`, which is about twice what they carry. In one run they delivered 94% of their best second. Live flows lost 0.15% of their packets, p99 was 3.4 ms, and there was no failover.
The nodes refused some new flows for 7 s after the surge, and lost 0.4% of packets meanwhile. [The journal](0133-an-alarm-when-a-ring-fills.md#on-rings) has more runs.

## Several workers

A node with four workers delivered 7.4 and 7.5 M small packets/s in two overloaded runs, which is 2.6 to 2.7 times what one worker did. Eight need more CPUs than the bench had. Nodes with 32 start and forward, but their speed has not been measured.
Cards spread flows over the workers by a hash, so most packets are passed to another worker. [The journal](0101-real-frames-and-many-workers.md) has the cost of that.

```sh
sudo keel-lab bench workloads/harborline.toml --nodes 3 --workers 4 --wire memif --steering direct --scale 2 --pace 3.4 --warmup 9 --seconds 3 --threads 12
```

## Real traffic through a kill

**None of these met all its limits.** Each is one shortened run, with `--nodes 4 --workers 2 --wire memif`.

| Workload | Result |
|---|---|
| `broadband.toml` | p99 0.6 ms. It lost 0.002% where 0.001% is allowed, and refused a few flows |
| `national.toml --scale 0.016 --pace 5` | 86 Gbit/s, with none refused. p99 1.7 ms, and 0.03% lost |
| `surge.toml` | p99 5.3 ms, and 2% lost in its worst phase |
| `hot-pool.toml`, on [an earlier version](0101-real-frames-and-many-workers.md#the-real-workloads) | 14% refused, for want of CPU |

## Through faults, on VXLAN

On VXLAN with many datagrams to a send, which no router does, a core carried 505,000 to 634,000 small packets/s through a kill and a pause, in three runs on the same kind of machine.
None had a breach, and no flow was out for over 82 ms. Two missed the limit of 1 ms on p99, with 1.1 and 6.1 ms. [The journal](baseline.md#020-against-010-on-vxlan) has the runs.

```sh
sudo keel-lab bench workloads/harborline-failover.toml --nodes 4 --pace 0.6
```

[Sizing](../docs/start/sizing.md#sizing) says what to allow on VXLAN and AF_XDP, and [wires](../docs/dev/rings.md#what-af_xdp-costs) compares AF_XDP with Linux's own NAT. Those figures are of release 0.1.0 or earlier.
**The project's number**, the packets a second for each core at the highest load that passes `make number` on memif, has not been measured for this release. Its pace is below 0.9: in one run there, `harborline-failover.toml` missed the limits on p99, loss and refusals.
