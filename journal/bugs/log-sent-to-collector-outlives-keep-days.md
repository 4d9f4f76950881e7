# log-sent-to-collector-outlives-keep-days

## How it showed

An independent test of the logs found it. It was traced in the source, and not run.

## Cause

Only the collector's thread pruned that file, and a node with no collector has none.

## Fix

The expiry's thread prunes it on such a node.

## Test

`a_file_that_an_earlier_run_left_loses_just_its_old_events`, in `spool.rs`.

## Cost

The file is read every ten minutes.
