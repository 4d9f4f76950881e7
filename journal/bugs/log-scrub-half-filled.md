# log-scrub-half-filled

## How it showed
Left by [log-scrub-stale-pass](log-scrub-stale-pass.md). A node went away while its empty disk was being filled. The hours that it still lacked had one copy, and the scrub's warning ended.

## Cause
The ledger still named that node as their witness, and a witness that is away is taken to have its disk.

## Fix
Each pass begins by noting in the ledger every proof whose witness now lists something else. While that witness cannot be asked, the scrub warns. The hours still wait for it, or for `keel forget`, as those of any node that is away.

## Test
`block_log::disk_tests::hours_that_wait_for_a_node_which_left_while_it_was_being_filled_are_warned_of`, which failed without the fix. There is no case on a lab.

## Cost
One more field in `scrubbed.json`. If the node leaves after an hour was filled, and before the next pass has compared it, the warning is needless.

## Independent check
By reading alone, with two witnesses, a restart, a pass that is broken off and a witness that is written off: no way round was found. A doubt stays until the hour is compared again, so a witness whose files come back unchanged
draws a needless warning whenever it is away. A node that returns empty and leaves before any pass has listed it is still taken to have its disk.
