# log-kept-file-repeats-and-slow-keeper

## How it showed
By reading, in a check of [the files that peers keep](log-ipfix-hung-collector-restarted-keeper.md) and of [the silent connection](log-ipfix-silent-connection.md). Each was then shown by a test.
1. A peer whose disk is slow, but answers within 3 s, set the pace of all of a node's deliveries: 256 events for each sync. At 100 ms that is 2,560 a second, and beyond that the backlog fills and new blocks are refused.
2. A file that could not be deleted, as on a disk that has turned read-only, was delivered again and again without end. The files of later runs waited behind it.
3. Half a replacement that a crash had left stayed for ever, whatever `log.keep_days` said.
4. A node with 4,096 or more borrowed events on a connection that fell silent lent none of its own, and they waited the full 20 s.

## Cause
1. The keeper changed only when it failed.
2. That a file had been delivered was recorded only by deleting it.
3. Only the file itself was deleted.
4. The oldest 4,096 were chosen first, and the borrowed ones left out afterwards.

## Fix
1. After three batches in a row that took longer to keep than to gather, the next of the first three peers is asked.
2. Such a file is left out of the list, and each look tries to delete it.
3. It goes with its file. One that has no file beside it is from a crash in the very first write, and is empty.
4. The borrowed ones are left out first.

## Test
In `keel`, each seen to fail without its fix:
1. `block_log::courier_tests::a_peer_that_is_slow_to_keep_events_is_left_for_another`.
2. `block_log::kept::tests::a_file_that_cannot_be_deleted_is_not_taken_again_and_goes_when_it_can`.
3. `block_log::kept::tests::what_a_crash_has_left_of_a_rewrite_goes_with_its_file`.
4. `block_log::courier_tests::what_a_node_has_borrowed_does_not_keep_it_from_lending_its_own_events`.

## Cost
Slow disks can spread a run's events over three peers, each of which sends its last 300,000 again when that run goes. A file that cannot be deleted is still delivered once more after each restart of its node.
**The pace of 256 events for each sync remains where no peer is faster**, as in a cluster of two. That is a cost of keeping events on a second disk, and `keel status` shows only the growing backlog.

## Independent check
By reading, no way was found for these fixes to confirm an event that nobody keeps, or to skip one.
- The keeper is changed only after it has said that the batch is on its disk, and the one that is left keeps its file.
- A file counts as delivered only once none of its events is left to deliver, and no longer as soon as its run sends more. While a deletion hangs, the file takes no events, so it cannot take new ones with it.
- Only what the peer has accepted is noted as lent.

The four tests passed on a loaded machine.
