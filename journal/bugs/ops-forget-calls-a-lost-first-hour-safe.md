# ops-forget-calls-a-lost-first-hour-safe

## How it showed

An independent test of the logs stopped a node, and emptied the only other disk that had the log's first hour. `keel forget` succeeded, as it did before [it counted events](ops-forget-calls-the-last-copy-of-the-log-safe.md).

## Cause

`Tally::expect` takes all before the oldest hour of any remaining disk as deleted on purpose.

## Fix

Each node remembers which files there were when its scrub last listed each other node's disk: `scrub/last_seen.rs`. Only what had gone by then counts as deleted on purpose, and a file that has gone since fails the command. That also covers a log that has ended.
If no node remembers, only `keep_days` excuses an event. To go by that alone would fail the command for good wherever old hours are archived by hand, or `keep_days` has been raised.

## Test

`oldest_hours_that_were_lost_are_missed_unless_they_have_expired`, `a_whole_log_that_has_ended_is_missed`, and the lab's `forget_misses_an_ended_log_whose_other_copy_was_lost_after_the_node_stopped`.

## Cost

A few bytes of memory for each hour of each shard. If hours are archived from the other nodes while one is down, the command fails for that one, which does have the last copy on any node. It also fails, needlessly, if they were archived from every node after the last scrub before that one stopped. The request `Count` has changed, in format 15.

## Left open

An ended log leaves no trace if no node remembers, or if each of its files has a namesake of a later log. That was [mended later](ops-forget-calls-an-ended-log-safe.md).

The needless failure is `open_bug_hours_that_were_just_archived_are_not_missed`. The remaining disks look the same whether or not the stopped one still has those hours, so no fix can go by them.
