# link-two-mtus-drop-a-realms-packets

## How it showed

Found by an independent test of nodes with different settings. With `cluster.mtu` raised on one node, long packets for a realm were counted as `drop_malformed_truncated`.

## Cause

The owner held a parked packet to its own MTU, and then had only headers to split.

## Fix

A label takes no room on the wire, so the check of the node that parked the packet stands.

## Test

`two_mtus::a_realms_parked_packet_need_not_fit_its_owner`.

## Cost

None.
