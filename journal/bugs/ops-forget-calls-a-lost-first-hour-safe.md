# ops-forget-calls-a-lost-first-hour-safe

## How it showed

An independent test of the logs stopped a node, and emptied the only other disk that had the log's first hour. `keel forget` succeeded, as it did before [it counted events](ops-forget-calls-the-last-copy-of-the-log-safe.md).

## Cause

`Tally::expect` takes all before the oldest hour of any remaining disk as deleted on purpose.

## Left open

No fix was tried. To go by `keep_days` alone would fail the command for good wherever old hours are archived by hand, or `keep_days` has been raised. To tell those from a loss, the nodes would have to remember each other's oldest hour.

The expected failure is `open_bug_oldest_hours_that_were_lost_are_missed`.
