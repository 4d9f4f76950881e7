# config-hold-shorter-than-rounds

## How it showed

`keel check-config` accepted `cluster.hold_ms = 10` with `node.round_us = 5000`. Three idle nodes with those settings carried 6 to 81 of 100 flows in each of eight tries, and dropped the rest as stale.

## Cause

A packet waits for a round of its backup and up to two of its owner. Each setting was checked only by itself.

## Fix

A round of over an eighth of the hold is refused, with both settings, their values, and a value for each that would do. With a hold of 40 ms, the shortest that such rounds now allow, all 100 flows worked in all eight tries.

## Test

`a_hold_that_is_too_short_for_the_rounds_is_refused` in `keel` was seen to fail without the fix.

## Cost

A node with such a file no longer starts. Only one node's file is checked, so its hold is not compared with another node's rounds.

## Independent check

A search of the tests, examples, scripts and documents found no setting that is now refused.
