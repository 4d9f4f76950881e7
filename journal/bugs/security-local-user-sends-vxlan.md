# security-local-user-sends-vxlan

## How it showed

A lead: any user of a node's server could send VXLAN to a router from an ordinary socket, and so send to subscribers or the Internet past the firewall. On a lab with the old filter, one such datagram reached a subscriber.

## Cause

`routers.nft` took VXLAN from any port of a node's address.

## Fix

It takes only the address and port of `wire.listen`, which no other user can bind while Keel runs. For when it does not, the package has `nodes.nft`, which lets only the user `keel` send to the routers' port, and docs/deploy.md loads it.

## Test

`tunnel_attacks::routers_take_no_vxlan_from_another_port_of_a_node` in the lab sends that datagram, and sees it get in once the filter is gone. `deploy_guide::on_vxlan` finds that `keel` may send and `nobody` may not.

## Cost

One more step in the guide. Other tunnels of a router's now need a rule of their own in `routers.nft`, since `vxlan_peers` has ports.

## Independent check

The two filters and their tests were read, and nothing was found. No attack was run.
