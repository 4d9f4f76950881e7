# log-whole-old-log-gives-gap-with-its-own-configuration

## How it showed

An independent test of the logs asked by subscriber about a whole log of 0.2.0, with the configuration of that time. The answer was `gap` if addresses had been added later in the hour. So it was through nodes of 0.2.0, once the log had ended.

## Cause

[An earlier fix](log-who-takes-part-of-an-old-log-for-all.md) compared the configuration with the largest pool of any checkpoint that was read. And a node of 0.2.0 cannot be asked for a log's addresses.

## Fix

The configuration may have just the first ranges of each shard, if it has at least one of each.

## Test

`addresses_that_were_added_later_give_an_old_log_no_gap`.

## Mended later

The `gap` [through nodes of 0.2.0](log-whole-old-log-of-few-subscribers-gives-gap.md).
