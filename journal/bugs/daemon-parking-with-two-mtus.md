# daemon-parking-with-two-mtus

## How it showed

With parking on, one node's `cluster.mtu` was raised. Packets of 1,480 bytes that arrived there for another node's shard were lost, with no ICMP error and no warning.

## Cause

Each node works out `path.mtu` from its own file. The node that parked a packet went by its own. The owner went by its smaller one, found that the packet needed fragments or an error, and had only its headers.

## Fix

The owner does not judge a parked packet's length (`Middlebox::classify_headers`). The packet leaves from the node that parked it, which has already found that it fits.

## Test

`parking::a_parked_packet_need_fit_only_the_mtu_of_the_node_that_it_leaves_from` in `keel-functions`, which was seen to fail without the fix. The first case says mended: 120 of 120 flows, and none counted as malformed.

## Cost

None.

## Independent check

The case says mended on the merged code. By reading, the length that the owner no longer has was used only for the MTU. Nodes with a `cluster.mtu` of 9,000, 1,500 and 1,280 in one cluster also carried full-size packets, with no parking. No existing test was changed.
