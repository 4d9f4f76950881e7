# Scale and failover times of 0.1.0

This was [docs/reference/scale.md](../docs/reference/scale.md), which now describes a later release.

**Keel has carried Harborline's whole peak on 48 separate virtual machines:** 60 million packets and 3 million new connections a second, through 80 million flows. Machines were killed, paused and cut off under that load,
and no flow was lost or changed. With the default timers, no flow lost packets for longer than 281 ms after a single failure.
An earlier run, of draft code with fixed timers and `ecmp`, overloaded one machine's network: there a kill cost 8,855 ms, and the longest loss was 19 s. No run met every limit of the bench; [the journal](0044-forty-eight-machines.md) has them all.
**These runs used timeouts a tenth of the shipped ones, or less**: `udp_s = 30`, `tcp_transitory_s = 10` and `port_rest_s = 1`, where the defaults are 300, 240 and 120.
With the defaults the same traffic needs about 1.3 billion records, by [the rule for sizing](../docs/start/sizing.md), and memory to match. The runs are of `6435913`, an earlier version, and have not been repeated.

![Throughput, latency, loss and flows with one copy, while one node of 48 is killed and another paused](failover-48.svg)

The small events at 33 to 35 s and at 73 s are failovers that we did not cause: a virtual machine stalled.

## What Harborline needs

For the whole cluster, at the peak. **Figures in italics are extrapolated**, and the notes say from what.

| | `direct`, small frames | `ecmp`, small frames | `direct`, real frames | `ecmp`, real frames |
|---|---|---|---|---|
| Cores in use, with etcd's | 40 | *55* | *200* | *200* |
| Workers to give each node | 2 | *2* | *4* | *4* |
| Memory | 28 to 30 GB | 30 GB | *30 GB* | *30 GB* |
| Between nodes, from each | 0.25 Gbit/s | *0.8 Gbit/s* | *0.3 Gbit/s* | *8 Gbit/s*, or *1.3* with parking |
| The same in a failover, at most | 0.8 Gbit/s | *1.3 Gbit/s* | | |

- Small frames are those of `harborline.toml`, of 70 bytes. Real ones are those of `broadband.toml`, which average about 800.
- `ecmp` with small frames was run at half the rate, with the tables full. Its cores and its bytes for each packet are doubled here.
- Real frames were run on [4 nodes on one machine](#real-frames), and their cost for each packet is multiplied by 60 million. Those workers polled, so their cores include the room for a failure.
- With small frames, the cores are what the nodes used, with workers that sleep. A worker that is given a CPU of its own polls, and so takes all of it.
- Memory is about 600 MB on each node. Allow [the bound](../docs/start/sizing.md), which is higher.
- **No network card was involved.** Frames reached the nodes over VXLAN with segmentation offload, many to a system call. With one datagram to a call, a core forwards [a tenth as many](performance-of-0.1.0.md#against-linux). Measure your own servers before you buy.

## How it was run

Each machine had 8 EPYC vCPUs, and ran a node and [a slice of the generator](../docs/dev/bench.md#a-slice-beside-each-node), which played that node's routers. Three also ran etcd.

- **These crossed the real network:** the log, hand-offs, new copies, heartbeats and etcd. So did the packets of witnesses, of shards that had moved, and with `ecmp` nearly all packets, but in bundles of 30 bytes each and not as frames.
- **These did not:** the subscribers' frames, and with `direct` steering most of their packets in any form.
- **The machines differ, and their network is a tunnel** that takes its CPU from them. Under load its round trip was 2.4 ms at the median and 9 at the 99th percentile, and each run had one of half a second.
  So the latency here, 5 ms and 14 with `direct`, says little about a carrier's switches. Two machines of fifty were left out, since they had stalled in a trial.

```sh
scripts/bench-machines configure /srv/bench ADDRESSES workloads/harborline-failover.toml \
    --steering direct --workers 2 --set cluster.mtu=9000
sudo ETCD_OPTIONS='--heartbeat-interval=10 --election-timeout=50' scripts/bench-machines run /srv/bench N
```

## The targets

At `6435913`, with Keel's default timers. Each line is from one run unless it says otherwise. The reports are `reports/48-*.json`, and [the journal](0044-forty-eight-machines.md) lists every run, with the one that failed.

| | Required | Goal | Result | |
|---|---|---|---|---|
| `direct` steering, no breach, not void | pace 1 | pace 2 | Pace 1, in three runs with different faults, and a fourth with fixed timers | met |
| `ecmp` steering | pace 0.5 | pace 1 | Pace 0.5: 30 M packets/s through 86 M flows, with one worker | met |
| Longest loss for any flow, in five faults of each kind | 300 ms | 100 ms | At most 264 ms: see below | met |
| Two copies again | 10 s | 2 s | 1.2 to 1.9 s in 24 of those faults, and 9.7 s in one. With `ecmp`, 3.4 and 4.1 s | met |
| Failovers with no fault, in ten minutes at peak | none that loses a flow or passes 300 ms | none | 31. None lost a flow, and the longest loss was 262 ms | met, in a void run |
| CPU for a packet, against 4 such machines | 1.3× | 1.1× | 0.82×: 0.67 µs against 0.81 | met |

The ten minutes are void because the machines' clocks may have drifted 55 ms apart by the end. A port that two flows shared for less than that would have gone unnoticed.

**No run passed the bench's own limits**, which allow no failover without a fault, and count a packet that is 10 ms late toward an outage. Most also lost more than the 0.001% that is allowed outside a fault: up to 0.005% with `direct`, and 0.016% with `ecmp`.

| Fault, from `scripts/scale-workload faults` | Longest loss for any flow, ms |
|---|---|
| Kill | 184 185 186 188 195 |
| Kill, with etcd's leader | 134 179 182 187 199 |
| Pause | 167 185 191 194 214 |
| Partition | 242 253 262 263 264 |
| A machine destroyed | 173 188 193 194 210 |

Most of each is the failure timeout, which on these machines [rises to its ceiling](../docs/operate/timers.md) of 150 ms. A destroyed machine was imitated, by killing its programs and silencing it. Its shards are judged by their witnesses, 5% of their flows.

`scripts/scale-workload zones` has larger faults. In one run at full rate, none caused a breach:

| Fault | Longest loss for any flow | Two copies again |
|---|---|---|
| A node loses 2% of what its workers are sent | 12 ms | |
| A node stalls for half a second, and its partner is killed as it wakes | 332 ms | 1.6 s |
| A zone of 8 machines is killed, and restarted. All six in turn, so every node was | 318 to 728 ms | 2.7 to 6.5 s |

## Real frames

These are of `67b8015`, on 4 nodes on one Xeon machine, with two workers each, no I/O threads, and `node.park_from_bytes = 256`. The traffic is that of `broadband.toml` at pace 0.5, with no fault. Each is one run (`reports/real-frames-*.json`), and neither met the limit on p99.

| | M packets/s | Gbit/s | Cores | Hand-off, bytes a packet | Log, bytes a packet | Lost |
|---|---|---|---|---|---|---|
| `direct` | 2.52 | 16.5 | 8.5 | 0 | 31 | None |
| `ecmp` | 2.52 | 16.6 | 8.6 | 74 | 30 | None |

On 48 nodes nearly every packet is handed off, and not three in four, so the first table allows 97 bytes. It is so few because a large packet [stays where it arrived](0046-parking.md). That came after the runs on 48 machines, and has run on four.
Sent whole, as is still the default, real frames would take about 8 Gbit/s from each node, and a third more CPU.

## Failover times on a quiet cluster

This is with 4 nodes on one machine, four workers each, and Harborline's peak of 1.25 million packets/s a node. Each figure is the median outage of 20 faults, in ms. No run had a breach, or a failover with no fault.

```sh
scripts/outage-workload kill 8 >outage.toml
sudo keel-lab bench outage.toml --nodes 4 --workers 4 --warmup 25
```

| | Required | Goal | Xeon | EPYC, fixed timers | EPYC |
|---|---|---|---|---|---|
| A kill | 30 | 20 | 27.3, 27.3 and 26.0; the longest was 65 | 40.7 | 33.5 |
| A cut between two nodes | 50 | 30 | | 36.2 | 35.9 |
| A deaf node | 50 | 30 | | 78.0 | 37.1 |

The Xeon's three runs are of `0c72d6b` (`reports/quiet-kill-*.json`). The EPYC's are single runs, of `5046080` and `6435913`, on a host that took CPU away at times. There the kill missed its target, and a deaf node once cost 266 ms. Their reports were not kept.

Linux with conntrackd took 25 to 27 ms at a hundredth of this load, and lost 715 to 730 flows in each twenty kills (`make outages`, `reports/outages-peer-*.json`).

## 500 nodes

This is by simulation alone, which runs the real placement and detection. Each of 500 nodes owns 6 shards and backs up 6, and owns at most 7 after a crash. It sends 2,000 heartbeats a second, no more than one of 48 does, and a crash takes 24 writes to etcd.
On a quiet network a crash was acted on in 36 ms, and a deaf node or a cut in 53. On machines that stall a crash took 165 ms, and there were two failovers with no fault in 15 s. Those are single samples;
[the journal](0042-adaptive-timers.md#in-the-simulator) has the rest, and the commands.

[Earlier figures](earlier-scale.md) are in the journal.
