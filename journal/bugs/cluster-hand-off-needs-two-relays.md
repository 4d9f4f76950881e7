# cluster-hand-off-needs-two-relays

## How it showed
Three of the six links among four nodes were dead, which left a line. The packets that one end got for the other's shards were lost for good.

## Cause
The relay for a peer that was out of contact had to be in contact with it itself. With none, packets went into the dead path.

## Fix
Distance-vector routing, in `Routes::chains`. A heartbeat says which nodes its sender reaches by one relay, by two and so on, and a node takes the neighbour that is nearest to the owner.
A chain may have six relays, which joins any eight nodes that are connected at all. The limit on a packet's hops went from five to nine for that.

At first the nodes offered each other ever longer chains to one that had died. So a way to a silent peer is offered only once the relay has had time to miss it too.

## Test
`hand_offs_go_along_a_line_of_nodes` in `keel-sim`, with 4, 5 and 8 nodes, and `no_chain_of_relays_leads_to_a_node_that_all_have_lost`. Each was seen to fail without its fix.
The test of the limit on hops now expects nine. The first case has 200 of 200 flows working.

## Cost
One byte in a heartbeat while all are in contact. If a node dies while others reach it by a chain, they may offer each other ever longer ones for up to six heartbeats.
A packet for one of its shards that has not failed over by then can make nine hops before it is dropped. An owner that is more than six relays away is not reached, and `keel status` does not count its shards as stalled.

## Independent check
The test of the limit on hops is as strict as it was: it pins the exact count and the one drop. Nine is what six relays need, and fits the four bits that count hops.
`keel status` now counts the shards of an owner that is too far from a routed node as stalled (`a_shard_whose_owner_is_too_many_relays_from_a_routed_node_is_stalled`). They are still not reached.

A second check took that count out, and its test failed. It also undid the later change, by which an owner whose heartbeats alone are lost is not taken to be too far: `a_shard_that_forwards_is_not_counted_whatever_else_is_wrong` failed.
Reading found no wrong verdict. The count goes by contact alone, so it does not see a chain that is too long only because a short one is unfit for use.

## Twelve relays
A chain may now have twelve relays, which takes all fifteen hops that a packet's four bits can count. `hand_offs_go_along_a_line_of_nine_nodes` was the expected failure and passes unchanged, as does a line of fourteen.
**That moves the limit and does not remove it.** A line of fifteen, which takes 91 dead links of 105, is the expected failure now. More would need another byte before every handed-off packet, or bits of its epoch.

A packet that goes round in a circle now makes fifteen hops, and ever longer chains to a dead node may be offered for twelve heartbeats. The longest heartbeat grew by 42 bytes, so it reports on 30 paths at a time and not 32. That [has changed since](cluster-many-workers-find-dead-paths-late.md).

An independent check found the test of the circle as strict as before: it still counts the hops exactly, and one drop.

## A thirteenth relay
It was tried, with the hop that is kept for a node which no longer owns the shard. The line of fifteen then passed, and one of sixteen failed in the same way. So it only moves the limit, and packets on the longest chain would be dropped whenever their shard moves. It was taken out.

This is not impossible to mend. To join any line of 48 takes a wider count before every handed-off packet, and another form of the chains in a heartbeat, which is full. A packet that goes round in a circle would then make 49 hops,
and chains to a dead node could be offered for 46 heartbeats, which is longer than a takeover may take. That would cost every cluster something, for one that has lost 91 links of 105, and was not tried.
