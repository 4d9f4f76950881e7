# 0320: Where a flow's life goes

## The question
On `new-flows.toml` a worker opened only 6% more flows than in `dbe260c5`, though it ran far fewer instructions, and it refused a few percent over a wide range of paces.

## The refusals were not overload
At pace 3.4 all 171,432 refusals were `table_full`, and the workers were a fifth idle. The same happened in one thread on a clock of its own, which has no overload at all. [Late expiry lengthened each port's rest](bugs/a-filling-table-refuses-flows-that-it-has-room-for.md), and the bench sizes its tables with a margin of a tenth of a second.

## The time, before any change
`99f03f1a` in a cluster of three on memif, `direct`, `--scale 0.333 --pace 3.4`, on a Zen 5 whose caches and sibling threads were shared with compilers. It is one run of `perf record -e cpu-clock` on the workers, summed by function. A worker opened 0.575 M flows a second.
The limit allows 6 ns for a miss that is prefetched, and 0.07 ns for an instruction, of which there are as many as a loop written for just this case would need.

| Ns for a flow, on both copies | Took | Instructions | Misses that it must take | Limit |
|---|---|---|---|---|
| Looking up, and prefetching | 130 | 510 | A bucket, the subscriber and its block: 3 | 30 |
| Admitting, choosing a port, writing the record | 190 | 1,250 | The slot, which is the next in order | 30 |
| Subscribers, ports and alarms, three times on each copy | 240 | 1,600 | 8 more of subscribers and blocks | 80 |
| Two indexes, in and out | 90 | 340 | 7 more | 60 |
| Expiry, twice | 190 | 1,200 | The record, twice | 35 |
| The backup's records | 140 | 960 | The record, three times | 35 |
| Batches, the cipher and the peers' rings | 130 | | 150 bytes to another core | 60 |
| Frames and the round | 260 | | | 40 |
| **All** | **1,370** | | **24** | **370** |

- **It is instructions, more than misses.** In one thread the engine took 605 ns with a full table, and 562 with one that fits in the cache, at a moment when the host was quiet. With a busy sibling thread the first was 970.
- **No function had more than 6%.** The largest stall was in the table of subscribers, where a search ran on beyond the two entries that had been prefetched.
