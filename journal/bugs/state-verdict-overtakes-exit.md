# state-verdict-overtakes-exit

**Fixed.**

## How it showed
The audit's `xdp` lab parks packets. With etcd paused and one node unplugged from its routers for 4 s, 282 packets were overtaken by later ones of their flows, evenly over that time.

## Cause
A small packet went whole to its owner, and from there [to an exit](state-filling-backup-keeps-unrouted-owner.md). A large one behind it was parked, and left where it had arrived as soon as its verdict came.
The owner sends verdicts only after it has flushed its own wire, but nothing orders them with another node's.

## Fix
Nothing is parked for an owner that says that it has lost its routers (`Routes::to_park_for`). All its packets then take one way.

## Test
`unrouted::nothing_is_parked_for_an_owner_without_routers`, in `keel-cluster`, was seen to fail without the fix. The same episode then had 3 packets overtaken, all within one tenth of a second.

## Cost
With parking, such a node's large packets cross the cluster's network twice, as they do without it. Nothing is added to a packet's path, and no format changes.

## Independent check
**It holds, by reading.** A node has exits only while its routers are `Lost`, which is just when its heartbeats say `unrouted`. Its peers work out anew at each tick whom they park for, and it parks nothing itself.
They learn of it with its next heartbeat, which in a large cluster may wait for its turn. Until then a verdict can still overtake, as the listed bug of a changing way out allows.
The two planted bugs that the fix displaced keep their meaning. The rig's `ways_out` now loses datagrams on broken paths, which is stricter.
