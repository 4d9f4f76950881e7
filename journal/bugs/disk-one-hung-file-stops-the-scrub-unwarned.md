# disk-one-hung-file-stops-the-scrub-unwarned

## How it showed

An independent test of the logs found it. `scrubbed.new` hung on one node, and another came back with an empty disk. 100 of 300 blocks stayed on one disk, and nothing warned.

## Cause

The ledger was read and written on the scrub's own thread. The expiry did the same with `uptime`, and with the listing of the folder.

## Fix

All go through `Hung::guard`. A scrub that is owed and does not end is now warned of too, whatever holds it up.

## Test

`a_small_file_that_hangs_stops_neither_the_scrub_nor_the_expiry`, in `disk_tests.rs`, which never ends without the fix.

## Cost

None.
