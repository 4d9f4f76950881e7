# A flow's life in bursts

## The problem
Expiry, the indexes and the backup took a fifth of a worker's time. Most of that was in prefetch instructions. On a host with small pages each table access is a page walk, a prefetch that walks holds up what follows it, and these were started four or eight at a time. A backup also read each batch three times: to prefetch, to check and to apply.

## How it was measured
- **In a cluster:** `harborline.toml`, 3 nodes, memif, `direct`, `--scale 0.25 --pace 4 --warmup 9 --seconds 3 --set node.round_us=200`, with `perf record -e cpu-clock -F 7001` on the workers, summed by function. 12 EPYC (Zen 5) vCPUs, whose caches and memory were shared with compilers.
- **In one thread:** two engines that back each other up, with 1.7 million flows and 14 packets a flow. The builds took turns of 200,000 packets on one CPU. Two copies of one build then agree within 2%, and within 10% if every packet opens a flow.

## The result
Ns a packet in the cluster, both copies, in alternating runs. The later build has other changes too, none of them in these functions.

| | Before, 4 runs | After, 3 runs |
|---|---|---|
| The backup's records | 25, 25, 25, 24 | 14, 11, 13 |
| Its settling, without the next row | 9, 8, 8, 8 | 2, 2, 5 |
| Indexes, alarms and occupancy | 22, 21, 19, 21 | 17, 18, 20 |
| Expiry | 21, 20, 18, 19 | 14, 13, 16 |
| **Together** | **77, 73, 70, 72** | **47, 44, 55** |
| Batches and the link | 24, 22, 19, 22 | 16, 19, 22 |
| The cipher | 27, 28, 26, 30 | 22, 32, 28 |

The last run of the new build was void, and it and two of the old build missed the bench's limits. None had a breach. Two earlier runs of the new build did not start, since the lab was too old for it.

## Each change
Ns a packet in one thread, of 227 for the whole engine.

| Change | Gain |
|---|---|
| An index queues 128 changes, not 16, behind a filter of one cache line. Expiry and settling gather their addresses in `Fetches`, and start them in a bare loop. Expiry takes removals and rests apart. A backup finds a batch's slots with no branch, and checks as it applies | 13 together. They were not timed apart well enough to say more |
| The sweep waits for 4 ms of alarms and prefetches them; 256 alarms in a turn; the timers' second level is prefetched | None shown here. In the cluster the sweep went from 6 to 3 |
| A batch's records are fetched just before it is applied; the log's next lines are prefetched; sending a batch is inlined | 3 |
| A burst's openings and closings use `Fetches`; an index prefetches the buckets that it will overflow to | Not timed |

**A batch still applies whole or not at all.** If a change makes no sense, those before it are undone. Before one that could not be undone exactly (an insertion over a record, a removal of another record than the table has, or a digest), the rest of the batch is checked first.

## What lost
| Tried or weighed | Result |
|---|---|
| Deltas of a fixed size, in a section of their own | Not built. A byte of log costs about 1 ns in the cipher and the rings, and a fixed size adds 6 to 14 to most deltas. The walk that it would save is hidden behind the page walks. So the format did not change |
| Inserted and removed records as a delta from zeros ([patch](0251-packed-records.patch)) | It nearly halves the log of a UDP flow. The engine took 70 ns more for each flow, in one run, and the 64 bytes are worth about 60 |
| A removal that names only its slot | Not built. A backup would write its log from its own table, and so a damaged record could spread |
| Fetching for the next group while one is dealt with, in expiry and in the indexes | Within the noise |
| No padding between datagrams on rings | 19.4 bytes a packet against 19.3. With jumbo frames a round seldom has two for one peer |
| Opening a datagram into another buffer; prefetching only the next | Nothing shown, in one run each of a build without link-time optimisation |
| Another library for AES-GCM | For 70, 1,400 and 8,500 bytes: aws-lc 110-170, 300 and 800 ns; ring 130, 325 and 1,300; graviola 120-180, 330 and 1,000 |

## What is left
Opening a datagram takes three times as long as sealing it, and the difference is the wait for lines that another core has just written. The rest is flat: no function of a flow's life has more than 7 ns.
A flow misses the cache about 50 times on its two copies, by a count of what it touches, and a prefetched miss cost 10 to 25 ns on this host while it was busy.
