# state-repeats-fill-thin-link

**Fixed**, down to [about 0.2 Mbit/s for each copy](#what-is-left).

## How it showed
With 24 new copies on a link of 16 Mbit/s, its queue reached 500 to 860 ms, so packets would have gone stale in it. If the copies began together they had not ended after 20 s.

## Cause
An owner that had heard nothing for a timeout sent its newest batch again, and [the copy's window](state-copy-fills-thin-link.md) did not count that. The timeout begins at 5 ms, and follows the round trip only slowly.
So once the queue outlasted it, each copy added a full batch every 5 ms, which is 2 Mbit/s, however small its window had become.

## Fix
If that batch's fill is more than an eighth of the copy's window, the owner sends a probe of 19 bytes in its place (`keel-state/src/follower.rs`). The probe names the batch, and travels behind it.
A backup that lacks the batch complains of a gap, and only then is it sent again. A copy that is complete, or has a large window, is treated as before.

The timeout was not made to back off, since that would make packets wait longer after each loss.

## Test
All are in `long_paths`, in `keel-state`. The first case, `so_do_copies_with_under_a_megabit_each`, passes, and is unchanged but for its name.
`fill_that_is_lost_at_the_end_of_the_log_is_asked_for_and_sent_again` was seen to fail without the fix, and again with a backup that answers a probe with no complaint.

24 copies that begin 0, 10, 20 or 25 ms apart:

| Link, Mbit/s | Longest wait before, ms | After | The copies took before, s | After |
|---|---|---|---|---|
| 64 | 29 | 28 | 0.5 to 0.6 | 0.5 to 0.6 |
| 32 | 114 | 41 | 1.1 to 2.2 | 0.9 to 1.0 |
| 16 | 864, in those that ended | 85 | 7 to over 20 | 1.9 to 2.1 |
| 8 | | 166 | Over 20 | 3.8 to 4.1 |
| 4 | | 240 | Over 20 | 8.1 to 8.7 |

No lab was run with a thin link.

## Cost
A probe's sequence number now has a meaning, so `FORMAT` is 13. Fill that is lost at the end of the log, while the window is small, is mended one round trip later.
That was measured on one copy beside packets, with 400 runs for each of 10, 20, 30 and 50% loss in both directions, and round trips of about 1 and 20 ms. The mean of the longest gap between packets moved by 1 ms or less at up to 20% loss, and
beyond that by under 10% either way. Copies took up to 6% longer at up to 30% loss, and up to 9% at 50%. Nothing is added to a packet's path.

## What is left
A copy never stops, so each keeps 1 to 2 KB on its way, and its probes. With under about 0.2 Mbit/s for each copy those alone make a queue as long as the hold, as the last line shows.
The test counts no headers, so on a real link that comes somewhat sooner. `open_bug_so_do_copies_with_a_sixth_of_a_megabit_each` is expected to fail.

## Independent check
A copy of 9,000 records was made on a test's clock, with and without the probe, in 4,100 runs each. They had up to 50% loss in both directions, up to 40 ms of jitter that reordered messages, and late duplicates.
In a third the backup was replaced midway, and in a third the epoch changed. The owner never did. **No copy hung, and each ended equal to its owner's table.**

The cost is higher than is said above once jitter has made the window small. Each line is 500 runs, with a packet every 40 ms:

| Loss | Round trip, ms | Mean copy before, ms | After | Stale packets before | After |
|---|---|---|---|---|---|
| 5% | 10 to 20 | 384 | 389 | 0 of 3,942 | 0 of 4,002 |
| 20% | 10 | 242 | 243 | 0 of 2,159 | 0 of 2,181 |
| 10% | 20 to 40 | 935 | 1,099 | 1 of 10,841 | 1 of 12,893 |
| 20% | 20 to 40 | 1,111 | 1,305 | 8 of 13,054 | 34 of 15,474 |
| 30% | 10 to 30 | 825 | 921 | 61 of 9,465 | 98 of 10,655 |

`keel status` warns of the paths on which it shows, and a full link lost far more, so the fix stays. The first case is unchanged but for its name, and passes.
