# log-warning-of-one-zone-ends-early

## How it showed

A reading of [the fix that lets one zone suffice](known-one-bad-disk-locks-out-new-subscribers.md) found it. For some seconds `keel status` could be clean, though the newest events were in only one zone.

## Cause

A pass of the scrub that succeeded ended the warning. But the sink shuns a failed disk for a while after its repair, so batches stayed in one zone during that pass. They were copied by the next.

## Fix

A pass ends the warning only if no such batch has come since it began.

## Test

`a_pass_does_not_end_the_warning_of_events_that_stayed_in_one_zone_after_it_began`. The same reading added `a_zone_whose_disk_is_repaired_gets_its_copy_with_no_further_event_and_is_warned_of_until_then`, which needed no fix.

## Cost

None.
