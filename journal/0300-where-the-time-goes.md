# Where the time goes on 48 machines

## The question
One machine shows what a packet costs and how four nodes fail over. It cannot show which step of a failover has a tail when there are 48, what the machines do meanwhile, or what breaks first beyond Harborline's peak.
No release since before 0.1.0 had run on separate machines. So: the main job at full size, step by step and machine by machine, and then more load until something gives.

## How
48 virtual machines of 8 vCPUs (41 of EPYC family 25 model 1, and 7 of model 17), each with a node and [a slice of the generator](../docs/dev/bench.md#a-slice-beside-each-node), on VXLAN with 70-byte frames.
Their network is a tunnel that takes its CPU from them: under load its round trip was 4.4 ms, and 15 at the 99th percentile. `keel` had the stage timer, whose signals and lines add to every figure. Each row is one run.

```sh
scripts/bench-machines configure DIR ADDRESSES workloads/harborline-failover.toml --steering direct --workers 2 --no-io-threads --set cluster.mtu=9000
ETCD_OPTIONS='--heartbeat-interval=10 --election-timeout=50' scripts/where-time-goes record DIR N scripts/bench-machines run DIR N
scripts/where-time-goes print DIR
```

[docs/dev/stages.md](../docs/dev/stages.md#on-many-machines) says what the columns are.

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

**The leaks** were far ends let in 2 to 10 s after their flows' timeout. The nodes counted 142 outages of shards, for which rule 9 promises just that. The judge excused an external address only for the losses that it saw there, and a test now shows it convicting a correct NAT for that. That all 299 were such is not shown.

## On worse machines: `5f680cda`
This has cheap sleepers, the new overload control, pooled failovers, the first bounds on probes, and the first half of the new packet path. The 48 machines were others, and their hosts were overcommitted: 0.7 of a core was stolen from each on average, and over two from seven of them.
The bare network's round trip was 36 ms at the 99th percentile before any load. So **these figures cannot be set beside the first table**, and `dbe260c5` ran next on the same machines, without the stage timer.

| `direct`, pace 1 | Delivered, M packets/s | Lost | Flows refused | Longest loss, ms | Failovers with no fault | Probes, GB | Log, GB | The judge |
|---|---|---|---|---|---|---|---|---|
| `dbe260c5` | 40.2 | 16% | 44% | 11,308 | 323 | 323 | 155 | 2,042 leaked by its old judge, and 15 flows unjudged |
| `5f680cda` | 55.3 | 4.7% | 14% | 6,723 | 123 | 145 | 117 | No breach, but 11,245 flows unjudged: a shard could not be listed in time |

Neither is near passing. A packet took 13.6 ms, and the slowest 1% over 172.

| Phase | Machines | Half, ms | 90% | Last | Computing | of it copying | System calls | Idle | Waiting for a CPU | Control | etcd | Disk | Stolen | The last one |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| No fault: a packet's cost | 48 | 775 ns | 977 ns | 1115 ns | 33% | 0% | 16% | 51% | 12% | 11% | 1% | 0% | 72% | n6: 1.28 M packets/s |
| `kill n39`: suspect | 11 | 150 | 150 | 151 | 35% | 0% | 15% | 50% | 13% | 19% | 3% | 2% | 84% | n6: 0 records, 27% idle, 910 ms stolen, round trip 19.5 and 264 ms |
| `kill n39`: confirm | 11 | 158 | 171 | 191 | 42% | 0% | 17% | 42% | 12% | 28% | 6% | 4% | 63% | n6: 0 records, 14% idle, 400 ms stolen, round trip 19.5 and 264 ms |
| `kill n39`: rewrite the map, and serve | 11 | 216 | 276 | 376 | 42% | 0% | 18% | 41% | 14% | 26% | 4% | 3% | 67% | n6: 0 records, 12% idle, 670 ms stolen, round trip 19.5 and 264 ms |
| `kill n39`: copy | 11 | 1,501 | 4,205 | 4,777 | 37% | 0% | 16% | 46% | 12% | 16% | 2% | 0% | 61% | n6: 205,499 records, 20% idle, 11280 ms stolen, round trip 19.5 and 264 ms |
| `restart n39`: last copy | 33 | 11,047 | 19,979 | 19,997 | 38% | 0% | 17% | 45% | 12% | 13% | 1% | 0% | 72% | n32: 485,293 records, 43% idle, 22340 ms stolen, round trip 7.3 and 92 ms |
| `pause n12`: suspect | 11 | 150 | 151 | 151 | 47% | 1% | 17% | 36% | 16% | 28% | 3% | 3% | 93% | n46: 23,159 records, 31% idle, 40 ms stolen, round trip 6.5 and 88 ms |
| `pause n12`: confirm | 11 | 162 | 207 | 267 | 45% | 1% | 19% | 36% | 15% | 25% | 2% | 2% | 102% | n25: 0 records, 21% idle, 400 ms stolen, round trip 12.0 and 178 ms |
| `pause n12`: rewrite the map, and serve | 11 | 211 | 310 | 328 | 46% | 1% | 19% | 34% | 15% | 24% | 2% | 1% | 96% | n25: 0 records, 16% idle, 560 ms stolen, round trip 12.0 and 178 ms |
| `pause n12`: copy | 11 | 4,792 | 7,073 | 42,609 | 48% | 1% | 21% | 31% | 14% | 30% | 2% | 2% | 97% | n25: 32,962 records, 48% idle, 126180 ms stolen, round trip 12.0 and 178 ms |
| `resume n12`: last copy | 47 | 24,733 | 24,991 | 24,994 | 42% | 1% | 20% | 37% | 14% | 26% | 2% | 2% | 72% | n18: 957,558 records, 32% idle, 23650 ms stolen, round trip 5.6 and 87 ms |

- **The last machine of each step was a starved one**: n6 and n25 each had over two cores stolen. So the tail is a slower machine, and no longer more work.
- **Sleepers no longer cost CPU**, though 64 million gave way.
- **Stalls feed on each other.** A stalled machine is failed over, its copies and everyone's probes fill the tunnels, and those stall others. Machines that send 40 MB/s when calm peaked at 300 to 400. Probes alone were more than the log.
- **Flows were refused for room, and not for time.** 418 outages of shards gave 85 million records a whole timeout again, and 47 million packets then found their table full.

Six zones were then lost and restarted in turn, at a quarter of the load (`scripts/scale-workload zones`, `--scale 0.25`), with no breach and no unjudged flow. The longest loss for each zone was 380, 457, 407, 3,737, 333 and 597 ms, of which the failure timeout is 150. There were 85 failovers with no fault.

## No table for `c1a1a9ad`
On a third set of 48 machines the cluster did not settle in seven minutes, so the load never began. Shards were still moving at the end, and nodes kept warning that the datagrams of about seven machines were late or lost. Whether those machines or the code kept it from settling was not found.
