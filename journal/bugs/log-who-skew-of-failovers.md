# log-who-skew-of-failovers

## How it showed
In an independent check of [log-who-calendar-put-back](log-who-calendar-put-back.md). On a busy lab with right calendars, twelve kills and pauses left a shard with 30 ms of skew, since its clock loses a little at each
change of owner. So some two hundred make half a second. From then on, every earlier question whose tolerance had a block's assignment or release in it was a gap, for good. That includes the packet that takes a block.

## Cause
Once the time was widened at all, the search named a holder only if one holding covered the whole of it.

## Fix
Holders are named if each of them overlaps the time by every calendar, since the answer is then the same by all (`block_log/answer.rs`).

## Test
`the_skew_of_many_failovers_leaves_an_answer_that_it_cannot_change`, which was seen to fail without the fix.

## Cost
None. The skew still grows, since a clock that lost time looks like a calendar that was slow. A holding that overlaps the question by less than the skew is a gap, and a larger `--tolerance` then names it.
