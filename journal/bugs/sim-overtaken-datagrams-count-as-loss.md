# sim-overtaken-datagrams-count-as-loss

## How it showed
`keel-sim --seeds 292200428005..292200428006 --bad-path`: node 1's paths lose 37%, and are rightly reported. But so is the path from node 5 to node 2, as recovering, and its traffic goes by a relay.
That path had lost nothing. The judge was right, and is unchanged. The bug was not new: the seed fails in the same way without the latest changes to probes and relays.

## Cause
A report takes every gap in the sequence numbers for loss, also one whose datagram has merely been overtaken and is about to come. The next report then sets that datagram against its own gaps.
So what the CUSUM test had added up was given back only if the next report had fewer. Three reports in a row found 1, 3 and 6 datagrams missing, each of which had come by the report after.
That counted as a loss of 1, 2 and 3 among about 32, which raised the alarm for 1%. The path was held down for 4 s, and the judge looked within them.

A network that reorders could so cause needless detours and warnings.

## Fix
The worker counts the *stragglers*: datagrams that a report had found missing, and that have come since. The meter takes its last step again without them, and charges the new report with its own gaps alone.
So only the newest report's gaps are in doubt, and one report raises no alarm. Where nothing is reordered every step is as it was, and no alarm comes later.

## Test
In `keel-cluster`, `datagrams_that_are_overtaken_at_several_reports_in_a_row_are_not_lost` has the seed's gaps, and `overtaken_datagrams_hide_no_loss` the opposite error, in which shrinking gaps made up for true loss.
Both were seen to fail without the fix. `a_straggler_is_a_datagram_that_a_report_had_missed_and_that_still_counts`, in `keel-worker`, pins the new count.

With the fix put on the commit at which it failed, the seed passes, and not by a change of history: the same three reports come at the same nanoseconds with the same gaps, and the path stays sound.

## Cost
No format changes. A datagram that comes in order is counted with one comparison, as before; `keel-count` was not run.
A datagram that is still missing at a second report, 20 ms later, counts against its path until it comes, as it did.

## Independent check
**Held:** two million reports of arbitrary counts (0, the largest, falling), among resets and excuses, caused no panic. The new arithmetic saturates or is in floating point. By reading, replays and forgeries are refused before they are counted.
No loss is hidden: in 26 mixes of load, reordering and skipped reports, a loss of 2% or 10% had the path graded bad for over 98% of the time, with the count of stragglers and without. No existing test was changed.

**Left open: stragglers are credited to the last report that the meter saw, which may not be the one that missed them.** That causes false alarms on a path that reorders at nearly every report, in some cases more than before.
This is the share of 40 s for which a path that lost nothing was graded bad, in 20 runs of the meter alone:

| Datagrams in a report | Overtaken at each | They come within | Reports skipped | Before | Now |
|---|---|---|---|---|---|
| 30 | 0 to 15 | 1 report | None | 99% | 0% |
| 30 | 0 to 3 | 3 reports | None | 97% | 98% |
| 1,000 | 0 to 15 | 3 reports | None | 0.5% | 8% |
| 30 | 0 to 3 | 1 report | A fifth | 0% | 94% |

A report is skipped only when the pulse thread's queue is full. The cost is a detour and a warning.

**The skipped report has since been mended**, after that table was made: a step is credited with no more stragglers than it found missing. The test is `overtaken_datagrams_are_not_lost_although_a_report_is_skipped`, which failed before.
Datagrams that stay overtaken for several reports still count as lost until they come, as they always did. To wait for them would delay the verdict on every true loss. That test is `open_bug_datagrams_that_stay_overtaken_for_several_reports_are_not_lost`.

## A second independent check
This one was of that limit on the credit. **It held.** A million reports of arbitrary counts, among excuses, caused no panic. The limit only changes which of two steps a loss is charged to, and not their sum.
In 42 mixes of load, reordering and skipped reports, a loss of 2% or 10% had the path graded bad for over 99% of the time. The one test that changed lost only its mark as an expected failure.

The table was made again with a new generator, so its figures differ a little from those above:

| Datagrams in a report | Overtaken at each | They come within | Reports skipped | No stragglers counted | Without the limit | Now |
|---|---|---|---|---|---|---|
| 30 | 0 to 15 | 1 report | None | 98% | 0% | 0% |
| 30 | 0 to 3 | 3 reports | None | 88% | 95% | 88% |
| 1,000 | 0 to 15 | 3 reports | None | 1.5% | 5.7% | 2% |
| 30 | 0 to 3 | 1 report | A fifth | 0% | 85% | 0% |
| 100 | 0 to 3 | 3 reports | None | 44% | 79% | 53% |

In no mix did the limit add to the false alarms, and there were none where datagrams come within one report. Where they stay overtaken for longer, which is the open bug, there can still be more than with no count of stragglers. The last row is the worst such mix.
