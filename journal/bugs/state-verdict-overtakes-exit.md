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
