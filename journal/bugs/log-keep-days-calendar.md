# log-keep-days-calendar

## How it showed
A node that started with a calendar a year ahead deleted its whole log within a second.

## Cause
Expiry believed the calendar alone.

## Fix
A folder goes only when the calendar says that it is old, and the node has also run for `keep_days` since it last wrote there, by the boot clock summed over its runs (`block_log/expiry.rs`).
Counting later folders was rejected: a calendar that jumps about makes any number of them, and one that is behind puts new events in an old folder.

## Test
`an_hour_is_deleted_only_when_the_calendar_and_the_nodes_uptime_agree_that_it_is_old`.
It was seen to fail with deletion by the calendar alone.
The first case says `mended`: all 200 copies stay.

Two tests expected new folders with old names to go at once, which is the bug. `deleted_hours_are_a_gap` and the lab's `the_log_is_kept_for_as_many_days_as_configured` now give the node the uptime, and expect
the same. The second also expects a folder that only the calendar calls old to stay.

## Cost
Files are kept longer by the time that the node was stopped, and up to ten minutes more for each restart. Folders from before this change, and those that are written to again, are kept for a whole
`keep_days` from then. There are two new kinds of small file, and one more system call for each append.

## Independent check
No way to an early deletion was found, by reading. The later change by which a refill passes on an hour's age (`idle-before`) was not attacked.
The refill copies `steps` (`the_steps_of_the_calendar_are_restored_too`), and sends no node an hour that its calendar calls old. The first case still says `mended`.

Both changed tests were wrong before, since they required deletion on the calendar's word alone. They keep every assertion, and the lab's has one more.
The lab's now makes its folders after the node is killed, so that the node's first tidying cannot come late and mark them.
