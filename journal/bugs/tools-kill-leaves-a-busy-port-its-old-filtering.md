# tools-kill-leaves-a-busy-port-its-old-filtering

## How it showed

It was left open by [the fix for excluded addresses](tools-kill-leaves-a-busy-port-on-an-excluded-address.md). After a change of `nat.filtering` alone, `keel flows kill` made one pass, so a flow that opened meanwhile kept the old mapping, and strangers were still let in.

## Cause

The command sees only flows' records, and the kind of filtering is in the mapping's.

## Fix

The owner looks the mapping up as it lists a flow, and marks the copy if its filtering is not today's. The mark is a bit that commands of 0.2.0 ignore. This replaces the guess from a flow's opener.

## Test

`mappings::a_mapping_is_outdated_after_a_change_of_filtering_alone`, for all nine pairs of kinds.

## Cost

A listing takes a look-up on the worker for each flow that shares its port. That was not timed. An owner of 0.2.0 marks nothing, so there the race [was worse than before](kill-leaves-strangers-in-on-an-old-owner.md).
