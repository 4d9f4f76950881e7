# 0330: A kill, by the millisecond

## Problem
At pace 1, with one worker a node, [a kill had an outage of 326 ms](0261-what-a-takeover-costs.md), which breaks promise 7. p99 was 8.4 ms, 11% of new flows were refused, and p99 was 2 to 5 ms before any fault. None of that had been traced.

## How it was traced
The stage timer samples every 0.3 ms, which is too coarse. [A patch](0330-trace.patch) reads the processor's clock at the larger stages instead, and writes each worker's rounds, queues, counters and page faults for every millisecond. It also notes long turns of the generator and the switch.

The machine was 12 vCPUs of a Zen 5, with compilers on the other 20. It passed a shortened `harborline-failover.toml` at pace 1 with unchanged code. **Pace 1.5 there looks as pace 1 did on the slower machine**: an outage of 323 ms, p99 of 9.6 ms, 16% refused. So that was traced, on `99f03f1a`.

## The timeline
[Each survivor's every millisecond](0330-a-kill-by-the-millisecond.tsv) is beside this file. Here three figures are the three survivors', and one is their mean. Each is offered 1,880 packets a millisecond before the kill, and 2,500 after it.

| ms from the kill | Rounds a ms | Longest round, µs | Fullest ring, % | Read from routers, a ms | From peers, MB/s | Packets, % | Backup, % | Expiry, % | Copy, % | Refused, a ms | Shed, a ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| -500 to 0 | 33.2; 32.7; 36.7 | 342; 3843; 2133 | 10; 72; 45 | 1884 | 118 | 31 | 12 | 3 | 0 | 0; 0; 0 | 0; 0; 0 |
| 0 to 40 | 32.3; 34.4; 37.3 | 1188; 1457; 810 | 27; 34; 20 | 2021 | 98 | 33 | 9 | 5 | 0 | 0; 0; 0 | 0; 0; 0 |
| 40 to 60 | 2.2; 1.6; 0.1 | 2463; 2293; 10897 | 57; 45; 100 | 2046 | 110 | 44 | 11 | 3 | 2 | 10; 10; 0 | 0; 0; 0 |
| 60 to 100 | 0.4; 0.3; 0.5 | 5001; 6956; 4518 | 100; 100; 100 | 2290 | 148 | 47 | 15 | 2 | 0 | 68; 64; 96 | 79; 414; 207 |
| 100 to 300 | 0.3; 0.9; 1.3 | 5025; 5037; 4193 | 100; 100; 100 | 2131 | 159 | 40 | 14 | 6 | 4 | 88; 108; 74 | 724; 173; 46 |
| 300 to 1000 | 2.3; 3.5; 6.2 | 4583; 3907; 2788 | 100; 85; 78 | 2204 | 176 | 39 | 13 | 5 | 7 | 77; 54; 46 | 151; 0; 0 |
| 1000 to 1500 | 2.6; 2.4; 6.0 | 2413; 2448; 1351 | 49; 58; 43 | 2262 | 139 | 41 | 11 | 5 | 5 | 196; 187; 121 | 0; 0; 0 |
| 1500 to 3000 | 5.0; 8.4; 9.0 | 1985; 1849; 2381 | 49; 42; 67 | 2283 | 136 | 37 | 11 | 5 | 7 | 141; 97; 55 | 0; 0; 0 |
| 4000 to 5000 | 9.3; 12.5; 6.3 | 1975; 662; 1011 | 44; 16; 26 | 2444 | 134 | 36 | 13 | 8 | 0 | 48; 21; 42 | 0; 0; 0 |
| **The limit** | 6 or more | 250 | Under 100 | 2,500 | 135 | 36 | 12 | 4 | 0.3 | 0 | 0 |

The limit is counted thus. A packet waits for about four rounds, so 1 ms allows rounds of 250 µs. A round costs 7.6 µs, by how their number falls with the load, so such rounds leave 3% of the time unused. The stages are those of three nodes with no copy, and expiry that of no fault. The copy is 1.1 M records of 30 ns over 10 s.

## What it showed
1. **The outage was lateness.** Only 70 of its 323 ms were loss. A worker that was a tenth short gave the routers as much time as its peers had taken, so the next read of the peers was a fifth longer, until rounds took 4 to 5 ms. A packet waits in four of them, and from 10 ms it counts as out.
2. **Every stall of 5 ms or more came with a page fault**, of which the longest took 38 ms. The allocator asks for huge pages, and in this virtual machine the host has to supply one when it is first written. Queues grow just after a fault.
3. **So did the stalls before any fault.** Two nodes had tables that were not touched. By reading, the first two of a new cluster are given more shards than they have spares for, and their workers make the rest. They then stopped for 5 ms at each 2 MB, until new flows had gone once round the table. That takes about 33 s at pace 1, and the earlier runs warmed up for 30. It probably was their p99 of 2 to 5 ms. With the same short rounds and a longer warm-up, it was 0.4 to 1.4 ms on the Zen 3 below.
4. **The copy does not have 10 s.** It must end before the retained log is at its bound, which at this load is after about 4 s, and it was forced into the last 1.5 of those.
5. **Expiry came in lumps**, from 1 to 13% of 10 ms. Every shard's sweep was at the same place in its table, where flows of the same age lie.
6. **`drop_send_failed` was the generator's.** A lane took 512 frames from a ring in each turn, and its turns grew to 0.6 ms while it accounted for the packets that the fault had lost, a second later.
7. **A survivor has a quarter more work than its packets**, for the first second: a tenth for the records that packets bring their new backup, a tenth for the copy, and 4% for sleepers. A record's copy costs about 215 ns: 35 to send, 50 to take in, and 130 to index.

## What changed
| Change | Its own gain |
|---|---|
| The peers come first, and a backlog stays in the routers' ring, where a packet waits only once. The routers get equal time only if the peers have a backlog too, or the ring is four fifths full | The kill's outage at pace 1.5 went from 323 ms to 58 and 47, of which all was loss. [0331](0331-pacing-by-spare-time.md) came with it, and they were not run apart |
| The heap is on small pages | No stall with a page fault after the warm-up in two runs, where one run had 13. Growing queues still cost about 10 µs a page |
| The keeper faults in a table that a worker has made | About 40 and 27 such stalls in the last 15 s of two warm-ups. Then none in three warm-ups, and one in that of a void run |
| The forced copy begins at a quarter of the bound, and not at half | By calculation, 10% of a worker for 2.5 s in place of 17% for 1.5. Not measured alone |
| Copies fill rounds up to 80 µs and not 130, with two batches ahead and not four | p99 was lower in each of three pairs of runs, below |
| Each shard's sweep starts elsewhere | Not measured alone |
| A lane reads all that a ring has | `drop_send_failed` was 42,000 in the run before, and none in the ten runs on the quiet machine |
| A ring that overflows counts towards a node being [slow](0272-standing-aside.md), by the time for which it was not read | Only in tests |

## What did not work
- **Equal time from half a ring.** With rings of 16,384 slots, rounds grew to 10 to 16 ms and carried a third less, half of that through page faults. From four fifths they still grew to 20 ms on the Zen 3 below, since nothing was shed until the backlog had stood twice. A backlog in a ring that grows beyond 8 ms is now shed at once in an overload.
- **Prefetching, for a burst, what sending its records takes.** The loop cost 2 to 3% and saved as much.
- **Longer rings by default.** 16,384 slots cost no time that could be measured (48 to 59% idle at fixed rounds, against 48 to 55%), and one such run sat out a stall of 4.8 ms with no loss. But they take 0.75 GB more for each node, and many workers' buffers would not fit in 4 GiB. For a while the bench set them by itself, which made its figures those of other settings than a user gets.
- **Pausing expiry during the copy**, to make the retained log last, was given up on paper. Tables have no room for 3 s of new flows.

## Every run
`short` is `harborline-failover.toml` in 22 s, with its faults at 2, 7, 14 and 18 s. `kill` has a kill and a restart in 12 s. No run had a breach. The vCPUs here differed by a fifth from each other, and by as much from one run to the next, so only large differences mean anything.

| On the Zen 5 | Workload | Pace | Ring | p99, ms | Lost, % | Refused, % | Outages, ms | Stolen, s | |
|---|---|---|---|---|---|---|---|---|---|
| `99f03f1a` | short | 1 | 4,096 | 0.58 | 0 | 0 | 54, 0, 24, 0 | 7.6 | Passed |
| The same, traced as all below | short | 1.5 | 4,096 | 9.6 | 1.1 | 16 | 323, 68, 289, 0 | 1.5 | |
| The order of reads, pacing, the heap | kill | 1.5 | 4,096 | 12 | 3.5 | 21 | 58, 271 | 5.2 | Void |
| | kill | 1.35 | 4,096 | 1.6 | 0.06 | 0.02 | 55, 46 | 2.0 | All the loss was `drop_send_failed` |
| | No fault, 2 s, rounds of 150 µs | 1.2 | 4,096 | 0.82; 2.1 | 0; 0.07 | 0 | | 1.0; 0.9 | The second had a stall of 6.7 ms |
| | | 1.2 | 16,384 | 0.85; 33 | 0; 1.9 | 0; 1.5 | | 4.0; 13 | The second was void |
| With equal time from half a ring | kill | 1.35 | 16,384 | 401 | 0.5 | 34 | 432, 3,542 | 4.0 | Void: the generator fell behind |
| The same, copies to 80 µs | kill | 1.35 | 16,384 | 4.2 | 0.13 | 22 | 118, 73 | 1.9 | A third run ran out of time |
| The same, 130 µs, under `perf` | kill | 1.25 | 4,096 | 4.6 | 0.6 | 26 | 100 | 8.9 | Void |
| All of the above, under `perf` | kill | 1.35 | 16,384 | 2.9 | 0.12 | 29 | 52 | 1.3 | |
| | short | 1.5 | 4,096 | 3.4 | 0.47 | 23 | 47, 55, 117, 39 | 0.4 | |

The next are from 32 quiet vCPUs of a Zen 3, which is about 1.6 times as slow. They had the trace, rings of 16,384 slots, the packet path of `99f03f1a`, and not yet the shedding at 8 ms. All missed.

| Workload | Pace | Copies to | p99, ms | Lost, % | Refused, % | Outages, ms | Two copies, s |
|---|---|---|---|---|---|---|---|
| short | 1 | 130 µs | 13 | 0.28 | 28 | 50, 258, 98, 0 | 2.1, 4.6. The vCPUs waited 20 s for the host, so it is void |
| | | 80 | 5.1 | 0.84 | 19 | 98, 21, 176, 77 | 3.5, 4.2 |
| | 0.9 | 130 | 12 | 0.21 | 16 | 92, 146, 29, 91 | 3.5, 3.3 |
| | | 80 | 5.9 | 0.005 | 9.8 | 61, 188, 125, 53 | 3.3, 3.9 |
| | 0.8 | 130 | 3.7 | 0.03 | 15 | 38, 0, 124, 0 | 1.9, 4.4 |
| | | 80 | 3.2 | 0.08 | 3.7 | 32, 0, 191, 0 | 2.9, 3.9 |
| `broadband.toml`, two workers, 40 s | 1 | 130 | 1.75 | 0 | 0 | 36, 8 | 1.7 |
| `hot-pool.toml`, two workers | 1 | 130 | 8.6 | 0.04 | 64 | 65, 72, 43, 82 | 0.9, 0.7 |
| `surge.toml`, two workers, 48 s | 1 | 130 | 8.3 | 3.2 | 86 | 200, 0 | 7.0. The vCPUs waited 5.6 s |
| `national.toml --scale 0.016`, two workers, 36 s | 5 | 130 | 1.13 | 0.007 | 0.006 | 29, 20 | 0.7 |

The generator kept up with all four, which had [all been void](0261-what-a-takeover-costs.md#earlier-runs). `hot-pool` was overloaded before any fault, with 63% of its packets delivered. `surge` lost most while it copied. On that machine a survivor ran 14 rounds a millisecond at best at pace 1, with no copy under way, which is about 85% busy. That leaves no room for the quarter that a takeover adds, so **pace 1 needs cheaper packets there**, and no order of work will do.

**`make number` was not run**, on this code or any before it here, so no pace has passed by its whole rule. The last two rows on the Zen 5 still had the prefetch for bursts, and one bit for each refused flow.
