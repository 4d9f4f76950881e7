# cluster-hand-off-needs-two-relays

## How it showed
Three of the six links among four nodes were dead, which left a line. The packets that one end got for the other's shards were lost for good.

## Cause
The relay for a peer that was out of contact had to be in contact with it itself. With none, packets went into the dead path.

## Fix
Distance-vector routing, in `Routes::chains`. A heartbeat says which nodes its sender reaches by one relay, by two and so on, and a node takes the neighbour that is nearest to the owner.
A chain may have six relays, which joins any eight nodes that are connected at all. The limit on a packet's hops went from five to nine for that.

## Test
`hand_offs_go_along_a_line_of_nodes` in `keel-sim`, with 4, 5 and 8 nodes. The test of the limit on hops now expects nine.

## Cost
One byte in a heartbeat while all are in contact. When a node dies, the others offer each other ever longer chains to it for up to six heartbeats. A packet for one of its shards that has not failed over by then
can make nine hops before it is dropped.
