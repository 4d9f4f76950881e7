# state-filling-backup-keeps-unrouted-owner

**Open.**

## How it showed
On real `Control`s, a node dies, and while its replacement fills, the owner loses its routers. The shard stays where it is, and its packets are lost until the copy is complete.

## Cause
Only a complete copy may lead (rule 5), and a released packet leaves only by its owner's wire.

## Fix
None was tried. The shard cannot move sooner: the owner has the only table, and a new owner that lacks a record cannot tell an unknown flow from a new one, or a free port from a taken one.
**The outage can be avoided** all the same, since the node still gets hand-offs and acknowledgements. It could send what its gate releases to a peer that has routers:
- The control thread names such a peer while its own routers are lost. `Detouring::transmit` sends it the packet as a hand-off, marked as released, so that it is cut into pieces and shed when stale like any other. The peer puts it on its wire.
- That is a third way to make a `Released` packet, and the first that rests on another node's word alone. The simulator's three judges would have to follow a packet from one node's gate to another's wire, and it would have to lose the output of a node without routers, which it does not yet.
- It would also keep such a node's shards forwarding while etcd is down. So the cause `no_router` in `keel status`, its lab test and the runbook would change.

The test below asks that the shard has moved, so that fix would have to replace it with one that asks for packets.

## Test
`unrouted::open_bug_a_shard_whose_only_backup_is_filling_leaves_a_node_without_routers_in_time`, in `keel-cluster`, is expected to fail.

## Cost
None.
