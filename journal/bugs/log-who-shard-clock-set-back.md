# log-who-shard-clock-set-back

## How it showed
From reading: a backup that is paused for hours takes its shard's clock from an old batch (`Replica::accept`). If it then takes over, hourly events are hours late by the calendar, and `keel who` may say "nobody".
It was not run with a paused node. The test gives a shard what the log would see of it: hours that pass in truth and by the calendar, and not by the shard's clock.

## Cause
That of [log-who-calendar-put-forward](log-who-calendar-put-forward.md).

## Fix
The same: the loss begins an era. For the backup to keep its own later reading would let flows expire early after an owner whose clock really stood still.
Since [log-paused-backup-fakes-a-step](log-paused-backup-fakes-a-step.md), a batch that has waited in the socket is dated by its arrival. So the time is lost only if the backup's kernel was paused too, or the batch was held up on its way.

## Test
`a_shards_clock_that_has_lost_hours_does_not_hide_a_block_that_is_held`, and the randomised test, which draws such losses too.
Each was seen to fail with the search made blind to eras and skew.

## Cost
The log cannot tell this from a calendar that had been slow. So earlier questions about that shard are widened by the time that was lost, and many become gaps.

## Independent check
The randomised tests, which draw such losses, were run with hundreds of seeds. On a lab, pauses of up to 1.5 s of the owner and of every node began no era. A backup that is paused for hours was not tried.
What small losses add up to is in [log-who-skew-of-failovers](log-who-skew-of-failovers.md).

## The needless gaps
Logs that are stored cannot be mended in the search. Take a cluster whose calendars were all 14 s slow, and were set right together. Its checkpoints have the same eras and skews as those of a shard that lost 14 s, and the peers agree throughout in both. There an earlier `held` by the logged dates could name the wrong subscriber, though the last calendar is right, which the manual rules out. So the same lines must give `gap` in both.
A third witness tells them apart: the new owner's boot clock, across the takeover. It already knew by how much batches had set the shard's clock back. The count of events now leaves that out of the skew, so earlier answers stand. A field in the checkpoint would have said the same, but the count's record has no room for one, and earlier releases would not read it.

The takeover still begins an era. The last owner may have stood still for that long, calendar and all, and dated its last events wrongly.

Tests: `a_shards_clock_that_a_takeover_has_set_back_leaves_earlier_answers` and `a_takeover_that_sets_the_shards_clock_back_hides_no_step_of_the_calendar`, which hold up a real batch. `time_that_a_shards_clock_has_lost_unnoted_makes_gaps` is the stored logs' case.
