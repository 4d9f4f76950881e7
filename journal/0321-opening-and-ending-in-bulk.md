# 0321: Opening and ending flows in bulk

[0320](0320-where-a-flows-life-goes.md) found that a flow's life costs instructions more than misses, and that no one place has many of them.

## The method
[A program](0321-one-thread.patch) runs an owner and a backup in one thread, on a clock of its own, with no wire and no cipher. Three or four builds took turns on one CPU of a Zen 5, a slice at a time.
Its caches and sibling thread were shared with compilers, and one build took from 920 to 1,230 ns. So only figures from the same run can be compared, and each step below is against the one before it in one run.

## Each change
| Change | Ns for a flow, before and after | |
|---|---|---|
| [A port's rest counts from its flow's end](bugs/a-filling-table-refuses-flows-that-it-has-room-for.md) | | Of 4.08 M flows 304,949 were refused, and now none |
| A byte of hash for each subscriber, in an array of its own | 924, 924 | Taken out again: see below |
| Leaner alarms and queues of index changes, and less inlining where it spilled | 924, 911 | |
| A plain flow ends with no transaction, and those that fare alike come in a row | 928, 845 | With the two rows above |
| Prefetch at once, with no list of addresses | 845, 770 | It undoes a choice of 0251 |
| A rest is logged as what it adds to the record, and is counted in milliseconds | 825, 770 | |
| Subscribers in Robin Hood order, with three entries prefetched and no bytes of hash | 1,063, 1,082 | For Harborline's sake: 256, 244 for a packet |

From first to last it was 1,227 and 1,082 in the last run, and 1,043 and 852 in an earlier one, before the last row. **Traffic like Harborline's gained nothing:** 238 ns a packet before and 244 after.

## In a cluster
`new-flows.toml` on three nodes with one worker each, on memif, `direct`, `--scale 0.333`, for 3 s after the warm-up. The two builds took turns on a Zen 3 that ran nothing else, though its host kept its CPUs waiting for 4 to 14 s of each turn.
Each pace followed from the last one's result. The figures are millions of flows a second for a core, with the share refused where it was over 1%.

| Build | Pace: rate |
|---|---|
| `dbe260c5` | 2.41: 0.325; 2.6: 0.353; 2.7: 0.360; **2.78: 0.377**; 2.8: 0.379 (2%) and 0.369 (26%) |
| `ecef3ac2` | 2.82: 0.416; 3.04: 0.461; **3.27: 0.491**, 0.493 (12%) and 0.384 (30%); 3.39: 0.467 (19%); 3.52: 0.476 (18%); 3.79: 0.332 (47%); 4.4: void |

**That is 1.30 times, and the aim was 1.6.** At the same pace the nodes took 2,434 MB against 2,405. No refusal was `table_full` any more: overload control refused while the workers were 12 to 20% idle.

`df709cf0` then changed how that paces new flows. It was tried only on the crowded Zen 5, where the runs disagree too much to count. With rings of 16,384 slots it passed at paces 4.4 and 5.8 (0.87), refused 7% at 5.2, and was void at 6.5. With the default rings it refused 11% at 5.6 (0.80), and was void at 6.2.
Between those runs `dbe260c5` passed at 3.0, 3.4 and 3.9 (0.54), refused 33% at 4.4, and was void at 3.9 and 4.2.

Where the time goes now, by `perf` on the Zen 3 at pace 3.27, of 1,835 ns for a flow. The limits are those of 0320, which are for the faster Zen 5.

| Ns for a flow, on both copies | Took | Limit |
|---|---|---|
| Looking up, and prefetching | 90 | 30 |
| Opening, with the owner's subscribers, ports and alarms | 215 | 45 |
| Expiry, twice, with the same | 185 | 60 |
| Two indexes, in and out | 120 | 60 |
| The backup, but for its index | 240 | 75 |
| The cipher | 130 | 60 |
| Frames, rings, the round, and all else | 505 | 40 |
| Idle | 350 | |

## What lost
- **[Bytes of hash](0321-subscriber-tags.patch)** found a subscriber's one line with no search. They were in the cache only when every packet opened a flow. In Harborline's mix they were a miss before the miss, and cost 5 to 9%.
- **Linear probing with two entries prefetched,** as it was: 1,138 against 1,082. A search ran on too often.
- **Prefetching a shared port's mapping for its flow's expiry** changed nothing.
- **A backup with no alarms** was not built. By the profile it would save 2%, and add 5% to a takeover.
- **Parsing a SYN's options once** was not built. It is 115 instructions for a connection, or 0.3% of Harborline.

## Wrong guesses
Overload control was not what refused flows, at first. Stalls were a small part of the time: a table that fitted in the cache was only 7% faster.
