# 0039: Waiting for memory: huge pages, a sweep, and a backup that does not wait

## Problem
The fast path cut instructions by a tenth, and time by little more. The backup took 90 ns a packet for 455 instructions, and expiry 48 for 260. In the profile the dearest
instructions were prefetches, which hold the processor up while it walks the page tables.

A loop of nothing but random cache misses showed why. These are ns for each miss in 512 MB, on the Xeon:

| | With no other work | With 200 instructions (19 ns) for each |
|---|---|---|
| Huge pages, prefetches in a loop of their own | 16 | 33 |
| Huge pages, each prefetch among the work | 13 | 22 |
| Small pages, each prefetch among the work | 30 | 44 |

So small pages double the cost, and work can hide a miss. [0011](0011-bottlenecks.md) had found the opposite of the second, with far more instructions between two prefetches.

## Steps
1. **Prefetches among the parsing** (`bfe50e6`). A packet's bucket is fetched while the next eight are classified, and then its record is.
2. **Tables side by side** (`f407e05`). Most of a shard's tables are under 2 MB, and had no huge page. Of a node's memory 95% now is on them, where 77% was.
3. **A sweep for expiry** (`9459e66`). The tree of alarms was searched from its root every 3 ms, for a few alarms that lay far apart. A sweep goes round the table four times a second, and finds several in each cache line.
   It keeps the tree true, and the tree takes over whenever the table or the pool is short of room, so expiry is exact when that matters. Otherwise a record may be 350 ms late, and rule 9 allows a second.
4. **A backup that settles later** (`a0239a6`). It had decoded a batch once more only to prefetch for it. Now it changes each record at once, prefetches the indexes and ports, and updates those after all the batches of the round.

The four were timed together, side by side with the build before them, and the stages tell them apart. In ns a packet:

| Stage | Before | After | Mostly from step |
|---|---|---|---|
| Parse and look up | 71 | 62 | 1 |
| Process | 72 | 67 | 2 |
| Expiry | 40 | 22 | 2 and 3 |
| Backup | 69 | 51 | 2 and 4 |

## What failed: applying a batch later
A backup could acknowledge a batch once it is stored, and apply many together when it has time. That would change rule 3, and give a takeover work to do first. So we built it first without any of that, to see the most that it
could gain. `e53b5bd` Experiment: a backup stores a batch at once, and applies many together later. Two runs, side by side with the same build:

| | Backup, ns a packet | All outside the kernel | p50, ms |
|---|---|---|---|
| Applied at once | 52.0 and 49.3 | 303 and 290 | 0.59 and 0.55 |
| Applied 3 KB at a time | 50.7 and 48.0 | 298 and 288 | 0.57 and 0.54 |

That is under 1% of a packet's cost, for an experiment that also left out the check of each batch. What is left of the backup's time is cache misses, and they are the same later. It was removed.

## Not done: a port's rest without a transaction
A flow that has timed out is changed into a resting record, and removed later. Removing it just once, at the end of the rest, would save at most 110 instructions a packet. But until then it would count against its subscriber's
quota, for as long as the operator has ports rest.

## What is left
Half of the look-up's time is still its two prefetches, which now wait for memory and not for each other. Fewer misses would need the key in the index, at about twice the memory.
