# log-ipfix-hung-collector-restarted-keeper

## How it showed
[log-ipfix-hung-collector-lost-node](log-ipfix-hung-collector-lost-node.md) left two ways in which a hung collector never got what it had not read, once the node that delivered it was lost with its disk:
the peer that kept those events restarted, or no peer had kept them yet.

## Cause
The peer kept them in its memory, and a batch was confirmed whether or not one had.

## Fix
The peer syncs them to a file for each run (`block_log/kept.rs`), in the format of the node's own replay, and answers only then. It deletes the file when that run has gone and all of it has been delivered again.
A batch that no peer has kept is not confirmed, so its shard reports it again. The queue of batches that were confirmed and not yet kept has gone.

The peer must be apart from the node by the rule for the second disk. So this waits in no fault of a whole disk or server in which the disks' own confirmation does not.
A node that has no collector keeps events too, or the first node to be given one would fill its backlog.

A position in the log was weighed, in place of a copy. The unread events are the last 300,000 of one connection, of any age and of whichever shards the node owned or borrowed from, and their second copies may be on any disk.
A position would have had to be written to a second disk just as often, and then turned back into events by a search of the whole cluster.

What remains needs both disks to be lost while the collector hangs, as it does for the log itself.

## Test
In `keel`, `block_log::courier_tests`:
- `what_a_hung_collector_has_not_read_outlasts_a_lost_disk_and_a_restart_of_the_peer` was the expected failure. One line has gone from it, which waited for the restarted peer to confirm an event of its own while no other node was in contact. That is the second way to this bug.
- `what_no_peer_keeps_is_not_confirmed`.

- `a_peer_that_cannot_reach_the_collector_has_another_deliver_what_it_kept`.

Each was seen to fail with its part of the fix turned off. On a lab, `log-ipfix-slow-collector` and `log-ipfix-dead-collector` still say `mended`; the faults of this file were not staged on one.
`block_log::kept::tests` cover a run that comes back, half a record, and the bounds.

## Cost
Up to 39 MB on the disk for each run whose events a node keeps, and 19 MB more while that is rewritten, in place of 25 MB of memory. One more sync on the peer for each 256 events, which the collector's thread waits for.
While no peer can keep them, events stay in the backlog, the collector gets them again with each report, and `keel status` warns. A peer that has just died holds up a batch for 3 s, where it was 0.6.
An errand is repeated every 100 ms, where it was four times in all. No message has changed, and nothing for a packet.

## Independent check
By reading, no peer in contact, a cluster of one, and a full or hung disk at every peer that is apart all stop the disks' own confirmation too, so no block is refused there that was not before. A slow disk was another matter,
and two ways were found for a file to stay: [log-kept-file-repeats-and-slow-keeper](log-kept-file-repeats-and-slow-keeper.md). A run gets a file only by delivering, so none is added while the collector is down.
Files stay, within `log.keep_days`, if the collector is taken out of every node's settings before they are delivered.

The line that went from the expected failure was wrong: it required a confirmation with no peer in contact, which is the bug. It also waited until the restarted peer was known to work, which a look no longer asks. What the test requires of the collector is unchanged.
