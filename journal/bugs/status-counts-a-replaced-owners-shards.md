# status-counts-a-replaced-owners-shards

## How it showed
An independent test of failovers cut a node from its peers, but not from the command's host. The failover finished, yet `keel status` said "6 moving" for as long as the cut lasted, and `keel undrain` of another node failed. 0.2.0 does the same.

## Cause
The summary added up what every node said of its own shards. The node that was cut off still goes by its old map. The pools' use and `records_to_convert` had the same mistake, and counted its shards twice.

## Fix
Those three figures leave out a node that believes that it owns shards, and has none by the newest map. A node that has lost only some, and has not heard of it, is still counted whole: the figures do not name their shards. The log's backlog still counts every node, since too much is the safe error there.

## Test
`a_replaced_owner_adds_nothing_to_the_figures_of_the_shards`, which gave 1 move, 10 records and 18 blocks without the fix, for 0, 5 and 9.

## Cost
None.
