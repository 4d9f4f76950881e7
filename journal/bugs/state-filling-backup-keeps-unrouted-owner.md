# state-filling-backup-keeps-unrouted-owner

**What is left was not mended.** It has no expected failure any more: `when_a_flows_way_out_changes_each_packet_leaves_once_with_the_state_of_its_turn` pins today's behaviour.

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

## What is left
A peer that only a relay reaches is no exit. If no peer with routers is in direct reach, the shard's packets are lost until it moves, as before.

## Independent check
**On real labs, no check of the audit was broken.** It played six episodes on each of four labs: nodes with one, two and three workers, `xdp`, `direct` steering, and I/O threads. Two of them parked.
Two episodes were `lost_routers` and `routers_come_and_go`. In the others etcd was paused, and a node unplugged from its routers. Then nothing more happened, or an exit was unplugged too, or an exit and the owner were each paused for 1.5 s, or an exit was killed.
Of 2.3 million packets, with fragments, hairpins and ICMP errors, 180,000 left by exits. None came twice, damaged or over a second late. Where no node was paused or killed, the longest outage was 204 ms. No exit was overloaded on purpose.

`cluster-lost-router-link` (207 ms), `state-zone-without-routers` and `stalls_miscounted` say `mended`.

Only a sealed datagram can carry the mark, since a packet from the wire gets its flags from Keel, and a hairpin is never parked. `an_exit_takes_any_bytes_and_only_both_flags_lead_to_its_wire` tries every first byte of a hand-off.

**Found:**
- **With parking, flows were out of order for as long as the fault lasted.** That is [mended](state-verdict-overtakes-exit.md).
- **The exception that the fourth promise gained was a weaker promise.** Without parking, nothing could be overtaken behind the gate before. It is now an open bug: `open_bug_a_flow_keeps_its_order_when_its_way_out_changes`.
  The two labs without parking had 17 packets overtaken in twelve episodes, from all causes. A fix was not tried. The gate would have to wait at each change, for the old exit's word, which is a new message,
  or for a whole hold, which would lose packets. The old bug lost all of them, so exits stay.
- **A peer that only a relay reaches** now has its expected failure, `open_bug_packets_leave_by_a_peer_that_only_a_relay_reaches`. A fix was not tried.

**The changed tests:**
- The old test in `unrouted` was wrong, since it asked for a move that rule 5 forbids. The new one has the same faults and limit, and asks where every shard's packets leave. Its engines now lose what crosses a broken path, and take detours.
- The lab's test is as strict. It still tries every flow in each state, and asks for a count at the exits too. It no longer sees `no_router` for only some shards, which the unit tests of `stalls` do. It passed three times in three, beside other labs.
- The simulator's judge is as strict for all other packets. An exit that sends twice was caught at seed 23. One that does not shed stale packets was **not** caught in 400 seeds: of that, only `an_exit_can_shed_them_and_its_wire_has_a_limit` is a test.
