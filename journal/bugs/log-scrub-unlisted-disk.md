# log-scrub-unlisted-disk

## How it showed
Left by the check of [the scrub](audit-disk-never-catches-up-block-log.md). A node stayed in contact with a disk that could not be listed. The hours that it had stayed on one working disk for as long as that lasted.

## Cause
A node that gave no listing counted as away, even if it had answered that its disk had failed.

## Fix
A disk of which its node has said so in every pass for ten minutes counts as lost. What it had is copied to other nodes, and the scrub warns if there is none.

## Test
`block_log::disk_tests::what_a_disk_had_is_copied_once_it_has_been_unreadable_for_long`, which failed without the fix. It sets the ten minutes to zero. There is no case on a lab.

## Cost
The other disks need room for what that one had, as after `keel forget`. If it then works again, those hours have three copies until they expire. A restart of the scrubbing node begins the ten minutes again.

## Independent check
By reading alone. A disk that hangs is covered too, since its node answers after 3 s that it has failed. One pass in which that node does not answer at all begins the ten minutes again. No other way round was found.
