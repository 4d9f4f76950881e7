# state-filling-backup-keeps-unrouted-owner

**Fixed.**

## How it showed
On real `Control`s, a node dies, and while its replacement fills, the owner loses its routers. The shard stayed where it was, and its packets were lost until the copy was complete.

## Cause
Only a complete copy may lead (rule 5), and a released packet left only by its owner's wire.

## Fix
The shard cannot move sooner: the owner has the only table, and a new owner that lacks a record cannot tell an unknown flow from a new one, or a free port from a taken one. So its packets take another way out.

While a node's routers are lost, its control thread names *exits*: the peers in contact that are in the routes, and to which the direct path is fit for use, or failing those only lossy (`Routes::exits`). With none it uses its own wire, as before.
What a gate releases then goes to the shard's exit as a hand-off, marked as released by two flags that could not occur together (`keel-state/src/detour.rs`). The exit puts it on its wire.

- **Output commit and fail closed.** The gate is unchanged, and the way to an exit begins behind it.
- **Stale packets.** The send's deadline, the count of overdue datagrams and the age of the socket's input drop it as they do any hand-off. On the exit's wire it has one more hold.
- **No loop.** An exit gives the packet straight to its wire, whatever its map says, and even if it has exits itself.
- **Load.** The shards are spread over the exits. What the node now sends to them takes the place of the hand-offs that it sent while it was in the routes. An overloaded exit sheds these packets with the rest, but counts them against no subscriber's share: the owner has, and their addresses are translated.

Such a node's shards now forward while etcd is down too, so `keel status` gives the cause `no_router` only for an owner that has no exit.

## Test
The first case asked that the shard had moved, which would lose its flows. `unrouted::a_shard_whose_only_backup_is_filling_forwards_in_time_from_a_node_without_routers`, in `keel-cluster`, replaces it, with the same faults and the same 130 ms.
It gives real engines what the `Control`s have decided by then, and asks that a packet of every shard leaves by the one node that has routers. It was seen to fail with no exits named, and so was
`packets_leave_only_by_peers_that_have_routers_and_only_while_the_owner_has_none`. In `keel-state`, `exits` has order, commit, staleness and the loop.

In the lab, `the_stalled_shards_are_those_that_forward_nothing` expected a node's shards to be silent when it has lost a router while etcd is down. It now expects every flow to pass, and silence and `no_router` once all four nodes have lost it.

The simulator judges such a packet in full at its gate. It may then leave once, unchanged, by that exit, and not from input that was stale. Seeds 0 to 499 hold, and reach `left_by_exit`.
The simulator still does not lose what a node without routers puts on its own wire.

## Cost
`FORMAT` is 13. Harborline's average packet takes 2,372 instructions in place of 2,359, for the test that each released packet now meets.

Packets that were lost before now take one more hop, and three more waits that each have their own limit. When a shard's way out changes, a packet on the old one can be overtaken, as when a relay changes.
With parking, a verdict can overtake a packet that goes by an exit.

## What is left
A peer that only a relay reaches is no exit. If no peer with routers is in direct reach, the shard's packets are lost until it moves, as before.
