# log-second-disk-same-zone

## How it showed
After one zone had been away for five seconds, both copies of every later event stayed in the other zone, with no warning, and were lost with it.

## Cause
A node preferred another zone only when it had to choose a second disk, and then kept its choice for as long as that worked. Nothing ever looked at an event again once it was confirmed.

## Fix
The second disk is chosen for each batch, from the nodes that are in contact then. Another zone is no longer a preference but a condition (`Contacts::are_apart`): while one is in contact, nothing is confirmed within
one zone, even if all its disks fail. That holds too for the two disks of a node whose own is broken. Two nodes with one address count as one server.

While no other zone is in contact, events are confirmed on two servers of this one. To wait would stop all new subscribers within a minute of a zone's failure, and would save nothing, since the shards that
hold the events are then in one zone too. `keel status` warns from then until the [scrub](audit-disk-never-catches-up-block-log.md) has copied them to another zone.

## Test
In `block_log::disk_tests`: `a_zone_that_was_away_gets_the_next_event_and_those_that_it_missed`, `nothing_is_confirmed_within_one_zone_while_another_is_in_contact` and `a_node_without_a_disk_finds_two_in_different_zones`.
Also `block_log::contacts::tests::two_nodes_of_one_server_are_not_apart_even_while_the_others_are_away`. All failed with the condition and the scrub taken out. The case says `mended`: 0 of 100 events are in one zone.

## Cost
With two zones, if every disk of one fails while its nodes run, the backlog fills and new blocks are refused. If that zone has one node, one disk is enough for that. The runbook says to stop the node.
Events of the time that a zone was away end up on three or four disks.

## Independent check
The case says `mended` on the merged code. To confirm within one zone while every other is away was judged, by argument, to lose nothing that waiting would save: the backlog would be in that zone alone too.
That holds only if the copying begins as soon as a zone is back, and a long pass put it off: [log-scrub-stale-pass](log-scrub-stale-pass.md).
One fault still stops new subscribers, as the cost says: the disk of the only node in the second of two zones.
A second check left that so, since no design avoids it. With no storage in that zone, and the backlog full, a new block is either refused or is recorded in one zone alone. Unlike with a zone that is away,
waiting does save something here, since that node has a copy of the backlog. Keel refuses, and docs/logging.md says how the operator can choose otherwise.
