# ops-forget-gives-up-on-a-large-log

## How it showed

An independent test of the logs timed `keel forget` at 10 to 31 s for 1.2 GB. At that rate a carrier's log of a few days outlasts the default `--wait`.

## Cause

[The count of events](ops-forget-calls-the-last-copy-of-the-log-safe.md) had `--wait` seconds in all, and began again with each run of the command.

## Fix

It has no limit in all. Each node still has ten minutes for each hour of the log, so the command waits only while there is progress, and says how far it is.

## Test

The lab's `forget_reads_a_long_log_to_its_end`.

## Cost

The command can take hours.
