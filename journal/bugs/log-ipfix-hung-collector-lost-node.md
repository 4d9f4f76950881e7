# log-ipfix-hung-collector-lost-node

## How it showed
[log-ipfix-hung-collector-restart](log-ipfix-hung-collector-restart.md) left it open, with an expected failure: if a node was lost with its disk while the collector hung, nobody sent again what that had not read.

## Cause
Only that node knew which events it had delivered. The other disks have them all, but cannot tell which those were.

## Fix
Before it confirms a batch, a node has a peer keep it, in another zone if there is one (`block_log/stand_in.rs`). The peer keeps the last 300,000 of each run in its memory. When a run is out of contact at two looks, 6 s apart,
the peer delivers them as it does its own events, so its own replay then covers them. If no peer answers, the batch is confirmed all the same, and is handed over when one does.

It takes a third fault to lose them now: that peer must have restarted too. The disks still have them then.

## Test
`courier_tests::what_a_hung_collector_has_not_read_outlasts_the_loss_of_the_nodes_disk`, in `keel`. It replaces the expected failure of that name, which had one node and so no place where the event could have survived.
As there, the event is confirmed, its connection is never read, the node's disk is not used again, and the event's bytes must arrive on another connection.

On a lab, 200 blocks were assigned while the collector did not read, one of four nodes was killed for good, and the collector was restarted. It lacked 50 of them with the earlier programs, and none with these. The unit test itself was not run with the fix turned off.

## Cost
Up to 25 MB of memory for each node whose events a peer keeps, which is usually one. Every delivered event goes to that peer once more. **When a node restarts, or is out of contact for over 6 s, the collector gets up to 300,000 repeats from its peer**,
beside those from the node itself. Nothing changes for a packet.

## Independent check
Its unit test does fail if no peer is asked to keep the events. Reading found four more ways to lose them, or to hold them back:
- The peer could be on the same server as the node.
- A peer without a collector refused to keep them.
- An errand that was done twice pushed other events out of the 300,000.
- A peer that had no connection of its own to the collector never passed on what it kept.

The last two now have tests. All four are mended, and so is the third fault: [log-ipfix-hung-collector-restarted-keeper](log-ipfix-hung-collector-restarted-keeper.md).
