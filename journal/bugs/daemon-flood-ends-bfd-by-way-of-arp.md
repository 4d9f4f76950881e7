# daemon-flood-ends-bfd-by-way-of-arp

## How it showed

A blind flood of ARP replies in a router's name ended a session that was up, each time that the router's entry for the node ran out.

## Cause

The router's own requests shared a small queue with the flood. Unanswered, it forgot the node, and could send it no BFD.

## Fix

While a session is up, the node sends that router an ARP reply twice a second, unasked. So the entry depends on nothing that the node must receive.

## Test

`a_router_whose_arp_is_crowded_out_is_still_told_where_the_node_is` in `keel`, which was seen to fail without the fix. The first case says mended: no session was lost in 30 s.

## Cost

Two small frames a second for each router. Only Linux has been tried as the router. One that ignores replies for which it did not ask needs a permanent entry for each node.

## Independent check

The first case still says mended, and the lab's `floods::` pass on both wires. The code was read, and no new attack was run.
