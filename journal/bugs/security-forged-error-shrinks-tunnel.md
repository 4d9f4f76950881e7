# security-forged-error-shrinks-tunnel

## How it showed

With a default route upstream, the outside router believed "fragmentation needed" from the Internet that claimed a node's address, and cut every full-size packet into three.

## Cause

`routers.nft` took that error from any of the cluster's addresses that passed the reverse-path check. A default route lets every address pass that the router has no other route to.

## Fix

No source is exempt. Linux does not set "don't fragment" on VXLAN unless told to, so no true error is about the tunnel, whose MTU is configured.

## Test

`forged_errors::a_router_with_a_default_route_believes_no_error_about_its_tunnel` on the lab, which was seen to fail with the old filter. The first case says mended: no MTU lowered.

## Cost

The router's own traffic, other than TCP, has no path MTU discovery within the cluster's networks. It already had none elsewhere. Routers must load the new `routers.nft`.

## Independent check

The case says mended on the merged code. The rule was read, and no other forgery was tried. No existing test was changed.
