# 0038: A fast path that is not a second tracker

## Problem
Nine packets in ten belong to a live flow and change only its counters, its deadline and its TCP window. Each took the way of the hardest packet: a parse into a general value, a transaction,
and four copies of the record. That was 1,755 instructions on the owner alone. On this machine 100 instructions take 10 ns on a whole core, and 16 on a shared one.

## Options
1. **A fixed step that owner and backup both apply.** It is a second TCP tracker, and [0008](0008-what-goes-in-the-log.md) turned down the same idea for that reason. Not built again.
2. **The same code, with less around it.** The function gets the record where it lies (`process_in_place`), and calls the one tracker and the one rewrite, which the compiler
   specialises for a plain segment and for a datagram. The engine takes the difference afterwards, as for any other change. A function that offers no such path loses nothing.

Only the parser is new. `Ordinary::of` can accept and never refuse, and a property test and the fuzzers hold it equal to the general one. Another test sends the same bursts through a
middlebox with the fast path and one without, and compares every byte that leaves and every record. The simulator's judges see its packets as they see all others.

**Packets of one flow that come back to back share one change.** They would have been in the same batch, so no copy can tell. That took the log from 31 bytes a packet to 26. `make count` does not show it,
because each of its packets is of another flow.

## Steps
| Commit | What changed | `make count` | ns outside the kernel |
|---|---|---|---|
| `517538b` | | 2,879 | 376 |
| `dd7dbb7` | [The log in chunks](0037-a-new-copy-in-spare-time.md) | 2,868 | 383 |
| `b135830` | The fast path; one check for room in each copy of a packet; one branch to unwrap a frame | 2,581 | 348 |
| `a0239a6` | A checksum in vectors; no unpredictable branch in the tracker; [three steps for memory](0039-waiting-for-memory.md) | 2,406 | 298 |
| `f6ba8af` | One table to steer by; each shard's next hop worked out beforehand; shorter deltas | 2,253 | |
| `e0e4e73` | Keys taken from the record as it lies; `is_alike` in two vectors; `recvmmsg`'s headers made once | 2,192 | 290 |
| `bd6b2a3` | A segment with flags is parsed once; a frame's framing is compared at one go | 2,100 | |

The times are from the stage timer at pace 1, in rounds of 150 µs: the best quarter of the intervals of one run, with three builds side by side. Only the first and last lines were run twice (378 and 303).

## What failed, and wrong guesses
- By counting on paper, the owner's TCP packet should have come to 600 instructions. It is 1,237, with its cipher. The tracker itself is about 130, a delta 70 and the two checksums 90. The rest is spread thinly over bounds
  checks, the gate's labels and registers that spill.
- The first quick checksum masked bytes in a loop and left the vectors to the compiler. It made 130 instructions of that, which was more than what it replaced.
- The compiler turned the tracker's comparisons of sequence numbers into branches, which no processor can predict. They needed `select_unpredictable`.
- **Carrying the shard in a hand-off**, to steer only once, was not built. Steering now costs 25 instructions, and two more bytes through the cipher would cost 9 of those.
- **Keeping frames in the gate ready to send** was not built either. The copy of a small packet is now four instructions. For large ones it is another matter.
