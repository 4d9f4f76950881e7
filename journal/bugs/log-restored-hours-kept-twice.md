# log-restored-hours-kept-twice

## How it showed
Found by the check of [the scrub](audit-disk-never-catches-up-block-log.md). A disk that was filled again kept every restored hour for the whole of `keep_days` from then. It would so need twice the room that
docs/logging.md gives, and keep personal data for up to twice as long as the operator allows.

## Cause
Two fixes met. An hour expires only when the node has run for `keep_days` since it last wrote there ([log-keep-days-calendar](log-keep-days-calendar.md)), and to restore it was a write.

## Fix
The sender says for how long its folder has been idle, by its own uptime. The receiver keeps the lesser of that and its own folder's in `idle-before`, and counts on from there. No calendar has a part in it.

## Test
`block_log::disk_tests::an_hour_that_was_restored_expires_with_its_original_and_no_sooner`, which failed without the fix.

## Cost
One more field in a request between nodes (`FORMAT` 10), and one small file in each restored hour. A sender without `keep_days` keeps no count, so its lines begin the wait again.

## Independent check
Read for a way to expire an hour early, and its test rerun. A crash between the marks only lengthens the wait, and the calendar must still agree.
The count that it sends also mends [log-scrub-slow-calendar](log-scrub-slow-calendar.md).
