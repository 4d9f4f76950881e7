# log-scrub-slow-calendar

## How it showed
Left by the check of [the scrub](audit-disk-never-catches-up-block-log.md). An hour that a slow calendar had dated before `keep_days` was kept, but a disk that lost it did not get it back.

## Cause
Expiry goes by the calendar and by the time for which the folder has been idle. The scrub went by the calendar alone.

## Fix
An hour is also sent if the sender's count of its idle time is under the receiver's `keep_days`. The count goes with it, so the copy expires in step.

## Test
`block_log::disk_tests::an_hour_that_a_slow_calendar_dated_long_ago_is_restored_for_as_long_as_it_is_kept`, which failed without the fix. There is no case on a lab.

## Cost
One more field in a listing (`FORMAT` 10). A node that was stopped for long gives back hours that the others had expired, and they keep them for as long as it does.
A sender without `keep_days` keeps no count, and goes by the calendar as before, so give every node that setting or none.

## Independent check
By reading alone. A node with a longer `keep_days` does not send an hour back and forth, since the receiver's own is compared. Nothing was found beyond what Cost admits.
