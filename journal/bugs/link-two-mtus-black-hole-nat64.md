# link-two-mtus-black-hole-nat64

## How it showed

Found by an independent test of nodes with different settings. With `wire.mtu` raised on one node, 6 to 21 of 60 downloads through NAT64 hung, and only `drop_send_failed` rose. Reading showed the same for DS-Lite, and for any long packet that leaves by an exit.

## Cause

The owner judged the length by its own MTU, and the packet left from another node.

## Fix

The node that a packet leaves from checks it, and acts as the next router would. It splits what may be split, fragments and softwires included. For anything else it makes a "too big", which goes to the owner as a hairpin does and is translated there.

| Option | Why not |
|---|---|
| Hand long packets over whole | A flow's short packets would overtake them in every cluster, and exits would stay broken |
| The least MTU of all nodes | Needs a new format, and cannot know an older node's |
| Refuse a node with another MTU | The MTU could then never change under traffic |

## Test

`two_mtus`, for each kind of subscriber, both ways, by an exit and parked.

## Cost

One comparison for each parked packet. These errors are not paced: each stands for one longer packet of a live flow. A node of 0.2.0 still drops what is too long for it.

**An independent test of the fix** found that an exit now split NAT44's packets with their subscribers' own identifications, so that about 30 of 120 repeated one. It drops and counts those, as 0.2.0 dropped them: `an_exit_splits_no_packet_…`.
