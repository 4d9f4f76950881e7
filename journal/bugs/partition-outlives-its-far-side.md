# partition-outlives-its-far-side

## How it showed
An independent record of clients made two of five nodes deaf to the rest, where routers carry no beacons, and then killed those two. Flows that opened afterwards let their far ends in after five timeouts, 54 of 54. 0.2.0 knows no cuts, and passes.

## Cause
One heartbeat from a lost peer that is in the routes makes a suspected partition a known one. That was a flag, which stayed for as long as the peer was lost. In a two-way partition the first heartbeat also ends the loss, so nothing showed.

## Fix
The node notes when it last had that word, which lapses after a second. The partition is then suspected again, as if it had been two-way from the start: mappings are kept, and far ends are shut out.

## Test
`a_one_way_partition_is_known_for_as_long_as_its_far_side_is_heard`. Without the fix the partition never ends.

## Cost
If a one-way partition becomes two-way, a flow that only its far end keeps alive goes dormant until the sides meet, as in any two-way partition.
