# known-one-bad-disk-locks-out-new-subscribers

## How it showed

An independent test of the logs found it. The disk of a zone's only node failed, and 4,201 of 6,000 new subscribers were refused. The manual called that a choice that no design avoids.

## Cause

The second disk had to be in another zone while any node of one was in contact, though one zone was enough when that node was dead. The peer that keeps what the collector was sent had the same rule.

## Fix

Another zone is preferred, and no longer required. A peer that failed is passed over for ten times as long as the failure took, and 30 s at most, so a hung disk does not set the pace. The first batch that reaches two zones again calls for a scrub. To call for one at each batch would have read the files without pause while the other disk was full.

## Test

`events_stay_within_one_zone_only_while_no_disk_of_another_works`, in `disk_tests.rs`. It replaces a test that demanded the refusal.

## Cost

Meanwhile, the loss of two disks of one zone takes events. `keel status` warns of that.
