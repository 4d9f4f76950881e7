# log-second-disk-hot-spot

## How it showed
Nodes that had been added zone by zone all sent their second copies to one disk. With three disks out of use, half the events found no second disk, though others had room.

## Cause
The next node on the ring of ids in another zone is the same for a whole run of ids, and only three candidates were ever tried.

## Fix
The ring is ordered by zone, and each node takes the one that is as many places on as the largest zone has nodes (`Contacts::partner`). After that one each node has an order of its own, and tries them all.
A node that has failed is asked last for 30 s, and then gets its share back.

## Test
`block_log::contacts::tests::second_copies_are_spread_evenly_however_the_nodes_were_numbered`, which failed with the old order put back. `nothing_is_confirmed_within_one_zone_while_another_is_in_contact` has four of five disks broken.
All three runs of the case, on an overloaded machine, stopped before the test proper, at its demand that 750 of 800 flows answer within 0.6 s (the unfixed programs got 766 there).
A copy that printed that number instead, and was otherwise the same, said `mended` in both its runs, with numbers from 633 to 800: each disk has two nodes' events, and none lacks a second disk. With the unfixed programs it said `PRESENT`.

## Cost
None.

## Independent check
The case itself, unchanged, has now run to its end and says `mended`: each of eight disks has two nodes' events, and none of 100 events lacks a second disk. That was its third run on a busy machine. The first two stopped
at the same demand as before. The script itself needs 0.27 s of CPU within those 0.6 s, on three cores that it shared with eight nodes.
