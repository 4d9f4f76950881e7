# log-who-calendar-put-forward

## How it showed
A quarter of an hour after a step forward of two hours, `keel who` said that nobody had a live flow's port.

## Cause
Two hours of *calendar* without an event were taken as proof that a block was free, but its hourly event is timed by the shard's clock.

## Fix
The eras of [log-who-calendar-put-back](log-who-calendar-put-back.md). Silence counts only between two checkpoints of one era, in which the calendar has kept pace with the shard's clock. A block's record has the
skew at its last event, so its next is dated by the calendar as it is now, and a step no longer logs hours that never passed.

## Test
`a_slow_calendar_that_is_put_forward_does_not_hide_a_block_that_is_held`, and the randomised test.
Each was seen to fail with the search made blind to eras and skew.
The first case says `mended`: the answer is a gap.

## Cost
For up to two hours after a step, some answers are gaps. The formats are in the other file.

## Independent check
The attacks are in [log-who-calendar-put-back](log-who-calendar-put-back.md), and had slow calendars as well as fast ones. The first case still says `mended`.
