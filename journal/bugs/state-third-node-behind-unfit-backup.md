# state-third-node-behind-unfit-backup

## How it showed
docs/guarantees.md promised a third copy by way of the backup only if that "may be given shards at all", and nobody had shown that to be unavoidable. On real `Control`s, with three nodes and three copies, one has lost its routers
and the link between the other two is cut. Five seconds later shards still have two holders, so two crashes would lose them.

## Cause
A backup had to be in contact with the owner. So the one way to a third holder was to hand the shard to the node between, which is refused if that drains, has no routers, is on probation or lacks the policy.

## Fix
The workers already send the log to a node that is out of contact by way of one that hears it. Only the steward gave such a node up. It no longer does, if the shard would have too few holders, no other node is in reach, and a third holder
says that its workers reach both (`steward/relayed.rs`). The detector, the engine and the rules of safety are unchanged.
- The owner keeps such a backup, or adds one. That may be a new run, which is filled by way of the relay. It replaces it when the node between has lost it too.
- The far backup does not take over, unless the node between says that the owner has lost its routers.
- If the node between is fit for it, it is handed the shard after 0.5 s, as before, but nobody is evicted first. It takes the shard itself after 0.75 s, since the owner may be unable to write to etcd. It does so at once if the far
  backup has given up a damaged table, which the owner cannot hear.

[Enlistment](state-third-node-needs-etcd.md) was considered for this, and not used: with etcd up, an entry can name the node, and then every command and check knows that it is a holder.

Two more faults were found on the way, and are mended.
- Both ends of the cut left the routes, since every shard had a holder that they were not in contact with. With the node between out of the routes too, that would have stopped all traffic. A relayed holder now counts as reached.
- A node between that owned the shards and then lost its routers kept them, since neither backup heard the other. It now hands them to either.

## Test
`exposure::a_third_node_that_only_a_backup_without_routers_reaches_is_a_holder`, in `keel-cluster`, is the first case, which was an expected failure and now passes.
- Beside it, `a_cut_between_two_of_three_holders_evicts_neither`, `a_node_that_returns_behind_a_backup_without_routers_is_taken_and_replaced_when_it_fails_again`, `the_node_between_hands_its_shards_on_when_it_loses_its_routers`,
  `the_far_end_takes_the_shards_when_it_alone_has_routers` and `a_damaged_table_behind_the_node_between_gets_a_new_epoch`.
- In `keel-sim`, `faults::exposure::a_third_node_behind_a_backup_without_routers_saves_every_flow` plays the two crashes, and `shards_forward_while_a_backup_without_routers_relays_their_log` the traffic meanwhile.
  Every seed with lasting cuts now fails if the map comes to rest with two holders while the backup reaches a third node.

With the planted bug `rule-18-no-relay` the first of those two fails, and so does seed 17 with lasting cuts on three nodes. Without it, 250 fresh seeds of those held on three nodes, and 150 on four.

## Cost
- While the link is cut, packets wait for two more hops, and the node between passes on the log and the hand-offs. That was not measured.
- The owner goes by the word of the node between. If that node's path to the far end loses datagrams but is not given up, the shard is as slow as that makes it.
- When the node between becomes fit after a long cut, it may take the shards before they are handed to it, which drops the packets that are being held.
- A heartbeat names the sender's peers that have lost their routers, which takes one byte while there are none. The message format is 12.

## Independent check
In the simulator, with a packet of each flow every 5 ms, these were played on 16 seeds each. The longest gap was 145 ms.
- A crash at either end of the cut, at any time after it (`third_holder::a_crash_at_either_end_of_a_relay_stops_no_flow_for_too_long`), with the node between fit or not.
- A cut one way, a link that flaps, dead paths between the two ends' workers, and a path of the relay that dies or loses large datagrams.

On a lab under load, the node between lost its routers and the link was cut, which stopped UDP for 39 ms. All shards kept three holders. Then one end and the node between were killed, and the far end had every flow.

**Found:** `keel status` said that the two ends share no shard, and now allows for this. It counts such a shard as unprotected, since the owner does not hear its second backup; docs/monitoring.md now says so.
