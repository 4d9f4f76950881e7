# 0410: Slow spells, and rings that outlast them

## The problem
[Runs at the knee](0391-both-knees-bracketed.md) refused and lost while their median delay was short, and `harborline-failover.toml` at pace 1 missed only by a few thousand refusals.
The guesses were periodic stalls in Keel's own code, and `subscribers.max`. **Both were wrong.** No run had a drop for `subscribers.max`: the bench sizes it exactly, and so draws the warning.

## What the trace showed
[The patch of 0330](0330-trace.patch) also noted each millisecond's longest stage and the thread's CPU time. It ran on 10 vCPUs of a Xeon (model 207), with compilers on the other 22.

- **No periodic stall.** Without a fault, the longest stage of a second was nearly always under 0.3 ms. Expiry, digests and questions from other threads never filled a ring.
- **Slow spells.** Twice, for 25 and for 60 ms, one worker's stages that wait for memory took about twice as long, with no switch of threads, no stolen time and few page faults. The cause was not found, and is taken to be the host.
  In the longer one a worker that had been about 70% busy was 15% short. Its ring of 4,096 was seven eighths full after 25 ms. It shed 8,300 packets, and had the other owners refuse 1,600 flows.
- **Stolen time** came in pieces of 18 to 45 ms when the machine was crowded. No ring holds that.
- **A ripple refused flows.** After a takeover, or a second after any loss, more flows came than 1.25 times the usual rate, which used up what was saved. A ring that then reached a tenth refused some, and that began an overload.

## What changed
| Change | Its own gain |
|---|---|
| On memif a worker's rings to the routers have 16,384 slots. Only those grow, so it costs 79 MB and not [750](0330-a-kill-by-the-millisecond.md#what-did-not-work) | See the runs below, where it is not apart from the next three. By itself it made a packet about 4% dearer with `ecmp` |
| A ring that fills limits only heavy subscribers, and they are recognized before a window ends | On the tests' clock, a slow spell lost 3,632 packets and 188 flows, and now none |
| A wait of under 4 ms in a ring is no standing backlog | Likewise, a longer and milder spell refused 447 flows, and now none |
| What is saved is used up from 1.5 times the usual rate, and not 1.25 | Likewise, two thirds more flows and a ripple refused 50, and now none |
| Copies go into the buffers that were read last, and rings are refilled from the pool | It takes back those 4%. With short rings it gains nothing |

Three nodes ran `harborline.toml --scale 0.18 --pace 4.5` in rounds of 200 µs, by turns. The machine's speed moved by a tenth, so the last column divides by the stages that nothing had touched: the backup, expiry and batches.

| | Ns a packet | Of which reading the routers | Over the untouched stages |
|---|---|---|---|
| Before | 514, 523, 517 | 39, 39, 39 | 5.91, 5.94, 5.94 |
| Long rings alone, in an earlier series | 510, 557, 559 | 56, 61, 60 | 6.07, 6.05, 5.95 |
| With the reuse of buffers, in that series | 505, 533 | 36, 36 | 5.74, 5.79 |
| The same, by turns with the first row | 540, 520, 475 | 37, 37, 34 | 5.93, 6.05, 6.01 |
| The reuse with short rings, likewise | 480, 499, 510 | 33, 35, 35 | 5.93, 5.94, 5.93 |

**So a packet costs what it did, or 1% more.** The reuse was first taken for a gain of 4%, since it had been compared only with long rings.

## Through the faults
`harborline-failover.toml` in 16 s, with `--nodes 4 --scale 0.33 --pace 2.5`, which is just beyond what that Xeon carries. The two took turns.

| Seed | Before: p99 ms, lost %, refused %, outage ms | After |
|---|---|---|
| 1, both void | 762, 7.4, 11.6, 2,386 | 381, 0.34, 0.26, 2,123 |
| 2 | 1.74, 0.044, 0.14, 33 | 5.44, 0, 0, 73 |
| 3 | 1.37, 0.094, 0.19, 49 | 1.53, 0, 0, 28 |

**Loss and refusals become delay.** Such a run still misses, now only by its p99. A packet that is 10 ms late counts as out, so a spell that is sat out can lengthen an outage.

**On the Zen 3 no gain has been shown.** With all but the fourth change, one quiet run at pace 1 had a p99 of 1.58 ms, lost 0.054% and refused 0.6%, with outages of up to 107 ms. The code before had 0.68, none, 0.005% and 27 ms, in one run on another host.
A survivor at pace 1 has nine tenths of what a core carries before any copy, so a host that is a little slower decides it.

## What lost
| Tried | Result |
|---|---|
| No limit on new flows until a ring is a quarter full | The start of an eightfold surge lost 0.5% of live packets, against a limit of 0.1. From an eighth it passed on a short ring, and lost 1.3% on a long one |
| The same until the wait is 4 ms, on long rings only | The start of a surge lost 1.1%, and of an eightfold one 3.8% |
| What is saved is used up from 1.75 or 2 times the usual rate | A surge of flows that begin with a long pause lost 1.07%, against a limit of 1. At 1.5 it loses 0.85% |
| Limiting only heavy subscribers, as recognized by 512 packets over their shares | One steep flood cost the others 168 packets, against a limit of 123 |
| Counting a backlog's draining as spare time | Not built. A test of it passed already, since the saved 50 ms of new flows outlast the draining |
| Finding an address's place by subtraction, to spare a miss that takes 1% | With lanes a shard's addresses are not consecutive, so nothing changed |

## What is left
- **The cost of a packet.** With `ecmp` no function has over a twentieth, and the dearest line has 2%. The ratio of 1.6 to `dbe260c5` is as far off as it was.
- **A takeover's first second.** Workers that were 50% busy were 83% busy for 0.4 s after a kill, 79% for the next second, and 65% after the copy. The 18 points are spread: indexing 2 to 4, the parity of a record at its first touch 2, and about one each for sealing, taking in and storing.
- **Refusing is dear.** On the Zen 3, sorting out and remembering refused flows took 6% of a worker that refused a third of them.
- **Overload control is no smaller.** No constant was removed.
- DPDK's rings, and memif's without `steered`, are as short as they were.
