# state-third-copy-let-go

## How it showed
Three nodes, with `cluster.copies = 3`. One was paused for 0.3 s, three times. Two seconds later `keel status` had no warning and no unprotected shard. The other two then crashed, and every flow was lost.

## Cause
"Protected" meant that the backups which an entry names are complete, however few they were. So the failover itself unlisted the stalled node, the owner forgot the log that it lacked, and `keel status` was content
with one backup. The third copy came back only by a planned move, which waits for a probation of up to 16 s.

## Fix
Rule 18, in `steward/exposure.rs`. A shard with fewer holders than copies, or with all in one zone, is *exposed*.
- No rewrite unlists a running node that would mend that. The entry says so in `awaits_kept`, and the owner then retains the log although its backups are complete, up to half the bound. That never costs a packet.
- The owner adds such a node as a backup as soon as it is in contact, even one that flaps or lacks the newest policy. A kept copy has 100 ms to catch up first. A third holder need only hear the owner.
- If the owner has been cut from the third node for 0.5 s and its backup has not, the backup is handed the shard, and adds that node.
- `keel status` counts a shard as protected only with `cluster.copies` complete copies, and warns of shards with too few holders.

**What is left.** If both holders lose their memory while neither can reach a third node, or before that node has caught up, the shard is lost. What left in that time was on two nodes only. The one way round
that is not to forward with two holders, and then three nodes would not go on after one failure, which the README also promises.

## Test
Each of these was seen to fail without the fix.
- `keel-cluster`: `exposure::a_third_holder_that_stalls_keeps_its_copy_and_returns_without_a_probation`, `a_third_node_need_only_hear_the_owner`, `with_one_link_of_three_cut_the_node_between_owns_every_shard_and_both_ends_hold_it`.
- `keel-state`: `kept_copies::an_awaited_copy_catches_up_from_the_log_although_every_backup_is_complete`.
- `keel`: `summary::tests::with_three_copies_two_complete_ones_do_not_protect_a_shard`.
- `keel-sim`: `faults::exposure::two_crashes_after_a_stall_leave_the_third_copy`. Every seed now also fails if a shard with too few holders lets a running copy go, or stays short for 0.6 s beside a node in reach (`loss/exposure.rs`). Seed 0 fails with the old steward.

The first case says `mended`: 200 of 200 flows outlived the two crashes.

## Cost
- A node that flaps is taken back every time by shards that have no other third holder, so each of its stalls costs them a failover. The probation used to damp that. Draining it does not help on three nodes; stop it.
- With three nodes, three copies and one link cut, the node between owns every shard until the link is mended. That was not measured under load.
- A node that returns after a long stall is filled for all such shards at once, and not two at a time. If it has not caught up in 100 ms, packets wait while it does.
- An exposed shard's holders each retain up to half the bound of log, which `keel status` already counts as needed.
- An entry has one more field, in etcd and in heartbeats. The message format is 10. An entry in etcd without the field is still read.
- Nothing was added to a packet's path.

## Independent check
- **Held.** The first case still says `mended`. 399 fresh seeds of the simulator on three nodes with three copies, and 598 with lasting cuts on three and four, broke nothing. Nor did 2,513 fresh seeds of a random search on the
  real engine and steward, with two and three copies, two thirds of them in zones. On a lab of three nodes at 19,000 packets/s, a node was paused for 20 s, four more pauses of 0.3 s followed, and then a kill and a restart. No flow was lost,
  no outage exceeded 99 ms, and all three copies were back within 0.4 s of each return. That run is void for latency, since the machine was overloaded.
- **Found and fixed:** [state-awaited-in-vain](state-awaited-in-vain.md) and [state-two-of-three-unmeasured](state-two-of-three-unmeasured.md).
- **Found and left.** `keel-sim --seeds 7000007..7000008 --nodes 3 --copies 3 --bad-path` fails with "still uses a bad path". The owner goes on sending its log to the awaited copy, one batch in each timeout. No packet waits for that.
  With sends to an awaited copy left out of that check, in a trial, all 199 seeds held. It is in docs/known-defects.md, with a test that is expected to fail.
- **The exception to the sixth promise** is needed. The third node cannot tell a flow that changed while it was away from one that did not, so to serve from its table would let state go back. Only a shard that stops with two holders avoids that.
  The code excepts a little more than the text did: the third holder is added through etcd, and a backup that alone reaches it must be one that may be given shards. docs/guarantees.md now says both. Neither was shown to be unavoidable.
- **Tests.** No existing check was loosened. The rule made `lost_with_two_holders_of_three` so rare that the fixed seeds missed it, so the simulator now stalls all nodes but two and aims crashes at those (`faults/two_holders.rs`).
  The same seeds then reached it 40 times. Whatever they reach fewer than 17 times is a shape of bulk traffic, which the seed's number chooses.

A later check found that both conditions could be avoided, so they were taken up as bugs: [etcd](state-third-node-needs-etcd.md), and [the backup](state-third-node-behind-unfit-backup.md).
