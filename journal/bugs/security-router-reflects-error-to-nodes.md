# security-router-reflects-error-to-nodes

## How it showed

A subscriber sent long packets from a node's address. The inside router answered the node with "fragmentation needed", which lowered the MTU between nodes.

## Cause

`routers.nft` checked sources only in its `input` chain. The kernel makes its errors about forwarded packets before `forward`.

## Fix

The check is made in `prerouting`, for all but ICMP errors, which are never answered. Those that are for the router itself are still checked in `input`. The nodes also [ignore such errors](security-stranger-forces-fragments.md) now.

## Test

`forged_errors::a_router_sends_a_node_no_error_about_a_forged_packet` on the lab, which was seen to fail with the old filter. The first case says mended: no path lowered, and no fragments.

## Cost

One more lookup in a set for each packet, on the router. Routers must load the new `routers.nft`.

## Independent check

The case says mended on the merged code. The rules were read for other errors that a router might send a node, and none was found. No existing test was changed.
