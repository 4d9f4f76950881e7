# Where the time goes on 48 machines

## The question
One machine shows what a packet costs and how four nodes fail over. It cannot show which step of a failover has a tail when there are 48, what the machines do meanwhile, or what breaks first beyond Harborline's peak.
No release since before 0.1.0 had run on separate machines. So: the main job at full size, step by step and machine by machine, and then more load until something gives.

## How
48 virtual machines of 8 vCPUs (41 of EPYC family 25 model 1, and 7 of model 17), each with a node and [a slice of the generator](../docs/bench.md#a-slice-beside-each-node), on VXLAN with 70-byte frames.
Their network is a tunnel that takes its CPU from them: under load its round trip was 4.4 ms, and 15 at the 99th percentile. `keel` had the stage timer, whose signals and lines add to every figure. Each row is one run.

```sh
scripts/bench-machines configure DIR ADDRESSES workloads/harborline-failover.toml --steering direct --workers 2 --no-io-threads --set cluster.mtu=9000
ETCD_OPTIONS='--heartbeat-interval=10 --election-timeout=50' scripts/where-time-goes record DIR N scripts/bench-machines run DIR N
scripts/where-time-goes print DIR
```

[docs/stages.md](../docs/stages.md#on-many-machines) says what the columns are.

## Before the rebuilding: `7c65e6b0` at Harborline's peak
60 million packets a second are offered. A packet took 14.5 ms, and the slowest 1% over 80. No breach.

| Phase | Machines | Half, ms | 90% | Last | Computing | of it copying | System calls | Idle | Waiting for a CPU | Control | etcd | Disk | Stolen | The last one |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| No fault: a packet's cost | 48 | 940 ns | 1073 ns | 1201 ns | 40% | 0% | 18% | 42% | 10% | 9% | 1% | 0% | 6% | n39: 1.23 M packets/s |
| `kill n37`: suspect | 11 | 150 | 150 | 150 | 40% | 0% | 17% | 43% | 10% | 17% | 9% | 2% | 5% | n43: 0 records, 40% idle, 20 ms stolen, round trip 4.7 and 15 ms |
| `kill n37`: confirm | 11 | 156 | 158 | 158 | 46% | 0% | 18% | 36% | 15% | 35% | 11% | 3% | 5% | n42: 0 records, 34% idle, 0 ms stolen, round trip 4.6 and 15 ms |
| `kill n37`: rewrite the map, and serve | 11 | 190 | 216 | 218 | 47% | 0% | 19% | 34% | 13% | 30% | 10% | 2% | 3% | n21: 3,594 records, 38% idle, 0 ms stolen, round trip 4.3 and 14 ms |
| `kill n37`: copy | 11 | 1,676 | 3,371 | 6,478 | 51% | 1% | 18% | 31% | 10% | 19% | 4% | 0% | 6% | n0: 421,595 records, 17% idle, 1610 ms stolen, round trip 5.6 and 26 ms |
| `restart n37`: last copy | 11 | 3,786 | 4,857 | 5,649 | 67% | 0% | 15% | 18% | 9% | 11% | 4% | 0% | 4% | n0: 488,175 records, 11% idle, 510 ms stolen, round trip 5.6 and 26 ms |
| `pause n0`: suspect | 11 | 150 | 150 | 150 | 39% | 0% | 17% | 44% | 10% | 15% | 3% | 0% | 5% | n26: 0 records, 46% idle, 0 ms stolen, round trip 4.2 and 14 ms |
| `pause n0`: confirm | 11 | 156 | 158 | 159 | 43% | 0% | 17% | 40% | 9% | 26% | 4% | 1% | 3% | n4: 0 records, 44% idle, 0 ms stolen, round trip 4.6 and 15 ms |
| `pause n0`: rewrite the map, and serve | 11 | 191 | 207 | 208 | 46% | 0% | 18% | 37% | 11% | 28% | 4% | 1% | 4% | n37: 2,726 records, 20% idle, 10 ms stolen, round trip 4.5 and 15 ms |
| `pause n0`: copy | 11 | 1,398 | 2,798 | 2,917 | 46% | 1% | 18% | 37% | 10% | 17% | 2% | 0% | 3% | n29: 196,330 records, 13% idle, 520 ms stolen, round trip 5.2 and 22 ms |
| `resume n0`: last copy | 11 | 3,693 | 4,571 | 4,760 | 65% | 0% | 15% | 19% | 10% | 10% | 2% | 0% | 2% | n7: 234,588 records, 18% idle, 40 ms stolen, round trip 4.3 and 14 ms |

| | Took | The limit | How the limit was counted |
|---|---|---|---|
| A packet, on both copies | 940 ns, 290 of them in the kernel | About 70 | 5.4 prefetched misses, a ring and the cipher, as measured on a Xeon. It needs rings, which these machines cannot offer between them |
| A packet's delay | 14.5 ms | 4.4 | One round trip to the backup. The generator's own bundles add to a few |
| A takeover | 218 ms | About 30 | A silence as long as the slowest 1% of round trips, and three and a half round trips: to confirm, to reach etcd's leader and its follower, and to tell the peers. A timeout that short would fail over for every stall: the slowest round trip was 176 ms |
| Two copies again | 6.5 s | About 0.15 | The most that one machine sent was 420,000 records of 64 bytes, and these machines have carried 195 MB/s |

- **A takeover is waiting.** 150 ms is the failure timeout, which the stalls of these machines keep at its ceiling. Confirming takes one or two round trips. etcd takes 34 to 60 ms, where three round trips would be 13.
- **A copy is waiting too.** It takes 1% of the workers' time while they idle for a third. Half the machines end in a quarter of the last one's time. The last had two shards to copy, and the most CPU stolen.
- **Nothing waits for a disk.**

## What broke first
| Run | Delivered, M packets/s | Lost | Flows refused | Longest loss, ms | Failovers with no fault | Breaches |
|---|---|---|---|---|---|---|
| `direct`, pace 1 | 53.0 | 3.8% | 29% | 282 | 2 | None |
| `direct`, pace 2 | 75.3 | 7.2% | 57% | 963 | 0 | None |
| `ecmp`, pace 0.7, one worker | 15.9 | 38% | 75% | 4,675 | 304 | **299 leaked**, and 2,755 flows unjudged |

A fourth run lost each of six zones in turn. Its report was too large to be copied from the last machine, and we saw that only after the next run had replaced it.

**One failure made new flows ten times as dear, on every machine.** Before the kill the workers idled for 43% of the time, and opened flows for 3%. From a second after it, and for just one UDP timeout, opening took 30%, or some 10 µs a flow.
That was so on each of the twelve machines whose time we plotted, though only 11 of the 47 shared a shard with the dead one. A failover of any shard lets the flows of all shards sleep, and 59 million sleepers then gave way one by one. It is the cause that [0212](0212-what-the-fixes-cost-a-failover.md) suspected.
Overload control then refused and shed while the workers still idled for 18% of the time.

**With `ecmp` the network collapsed, and did not recover.** Its round trips reached 190 ms at the 99th percentile, and 1.7% of bare probes were lost. Nodes failed over for that, which brought more copies. The nodes' probes of their paths sent 230 GB, three times as much as the hand-offs,
against 53 GB in the first run. The threads other than the workers took from half to all of a core on each node, against 9%.

**The leaks** were far ends let in 2 to 10 s after their flows' timeout. The nodes counted 142 outages of shards, for which rule 9 promises just that. The judge excuses an external address only for the losses that it saw there.
