# log-scrub-bad-sector

## How it showed
Found by the check of [the scrub](audit-disk-never-catches-up-block-log.md). A second disk had a file that could not be read through, but could be added to. Every pass added all of its lines again, without bound, and reported success.
The events had one readable copy, since a search stops at the bad sector too.

## Cause
An unreadable file counted as lost, and the first choice for lost lines is the node that had them.

## Fix
A node whose file could not be read in this pass is not sent lines for it. If there is no other node, the scrub warns, with the error.

## Test
`block_log::disk_tests::lines_are_not_added_to_a_file_that_cannot_be_read`, which failed without the fix. The read error is made by the test's server, and not by a disk.

## Cost
None.

## Independent check
Read, and its test rerun: it holds. A disk that cannot even be listed was left as if it were away, which is now mended: [log-scrub-unlisted-disk](log-scrub-unlisted-disk.md).
