# log-scrub-stale-pass

## How it showed
Found by the check of [the scrub](audit-disk-never-catches-up-block-log.md). A node went away while it was being filled. The pass waited for it at every file, and put all the remaining hours on a third node, whose disk is not sized for them.
Until such a pass ended, which on a large log takes hours, the node copied nothing to a zone that had come back.

## Cause
A pass kept the contacts that it began with.

## Fix
A pass is broken off when a node comes or goes, or when events wait for a zone that is in contact, and another begins with the newest hours. The ledger keeps what was done.
Each pass that is broken off doubles the time for which the next is left alone, so that a flapping node cannot stop the scrub.

## Test
`block_log::disk_tests::a_pass_does_not_go_on_with_nodes_that_have_changed_since_it_began`, which failed without the fix after four minutes. `a_node_that_keeps_restarting_does_not_stop_the_scrub` guards the doubling.
On a lab, a node that was killed while it was being filled got the rest when it was back, and the other two disks got none of it.

## Cost
While that node is away, the hours that it lacks have one copy, and the scrub does not warn of them: it takes them to be on that node's disk, as with any node that is away.

## Independent check
Read, and its tests rerun: it holds. The lack of a warning, under Cost, is now mended: [log-scrub-half-filled](log-scrub-half-filled.md).
