# state-third-node-needs-etcd

**Partly mended.** A third holder, or one in a second zone, that returns within two minutes is waited for without etcd. [Other nodes were not](#what-is-left), until [0197](../0197-enlisting-any-node.md).

## How it showed
docs/guarantees.md made etcd a condition of the sixth promise, and nobody had shown that to be unavoidable. In the simulator, with three nodes and three copies, one stalls and is replaced. etcd goes down, and the node returns.
A second later the other two crash, and etcd comes back. The flows are lost, though only two holders lost their memory.

## Cause
The node that returned follows the log as a kept copy, but no packet waits for it until an entry makes it a backup. So it cannot know that it has all that was released, and rule 14 keeps it from serving.

## Fix
To wait for more nodes needs nobody's consent. So the owner of a shard with too few holders *enlists* a kept copy that it could make a backup, without waiting for etcd (`steward/enlistment.rs`, `owner/enlistment.rs`).
- From then until the epoch ends, nothing is committed without that copy. The owner writes a batch at once, and marks it and every later one. A copy that has a marked batch notes the epoch, and counts as a holder of that epoch under rule 14.
- A copy that has caught up is enlisted at once, while its readmission is on its way to etcd. Any other is enlisted after 400 ms in reach, and is filled from the first marked batch if it has to be.
  A first version had no such fill, and still lost flows with seed 1: a stall of 600 ms had outlasted the retained log.
- Only a new epoch ends an enlistment. The steward proposes one for as long as it lasts: with the copy as a backup, or with the same holders if the copy is out of reach again.
- Only the copy knows that it was enlisted. So the entry says beforehand that it may be (`may_enlist`), and a shard under such an entry is not started afresh without the copy's word. A rewrite withdraws that when the node has been away for two minutes.

Why it is sound:
- **The mark cannot go stale.** It names one epoch, in which the owner never stops waiting. If there has been a later epoch, `past` has it, and the copy must ask about that as before.
- **It is not given too soon.** Batches that were committed without the copy are not marked, and a copy takes batches in order.
- **An owner that restarts** is a stranger, and one that was replaced unawares can only mark an epoch that is not the last.
- **An entry in flight** may land at any time. If the readmission lands and both holders die, the copy is a holder of the new epoch, and was enlisted in the old. That case lost flows before, even with etcd up.
- **With `copies = 2`** and no zones, no shard is exposed, so no entry allows it.

## What is left
While etcd is down, no other node is taken: not one that the entry does not list, one that has restarted, or one that has been away for over two minutes.

Take a shard with two holders, and a node C that etcd last knew to be away. etcd goes down, both holders lose their memory, and etcd returns. C is silent.
1. C has been dead for weeks. The shard must start afresh, or stay closed until an operator acts, which was [a bug](state-awaited-in-vain.md).
2. C came back, was waited for, has every flow, and has just stalled. The shard must wait.

The nodes that are left have the same map and the same silence in both. So each node that may be enlisted is a node that must be waited for, dead or not, and the entry has to choose in advance. It chooses those that are likely to return.
Zones were at first left out, so that clusters with two copies behaved as they had. That lost the flows of a zone that had been back for a second, so the condition was removed. Those clusters now have the costs below too. The model was given zones for this.
A shard that was started afresh only for want of an answer from C could be saved in the cases where C does answer; that was not tried.

## Test
- `keel-sim`: `faults::exposure::a_third_node_that_returns_while_etcd_is_down_saves_every_flow` is the first case, which was an expected failure and now passes. `an_enlisted_node_that_stalls_again_is_waited_for` and `shards_go_on_without_an_enlisted_node_that_has_died_once_etcd_is_back` attack the fix.
  Every seed now fails if a shard with too few holders does not wait for a kept copy that has been in reach for 0.6 s, whatever etcd does, or starts afresh while an enlisted copy runs. The storm checks the second too, and must reach an enlistment.
- `keel-model`: in four searches, three of them among the larger ones, the owner may enlist at any point. Whenever a kept copy says that it has everything, both holders are restarted, and the shard must come back whole (`a_third_copy_is_enlisted_at_any_point_and_outlives_both_holders`).
- `keel-state`: five stories at the end of `kept_copies`. `keel-cluster`: `exposure::a_shard_whose_holders_have_all_ended_waits_for_a_copy_only_if_that_may_have_been_enlisted`.
- Planted bugs: `rule-01-enlisted`, `rule-11-enlisted-passed-over`, `rule-14-enlisted-for-good` and `rule-14-enlisted-too-soon`. The test that each names was seen to fail with it. With no enlistment at all, seed 517 on three nodes fails the new check.
- For zones: `a_zone_that_returns_while_etcd_is_down_saves_every_flow` in `keel-sim`, which was an expected failure, and three searches named `a_copy_in_a_second_zone_is_enlisted_*`.

The storm held in 3,000 fresh runs, with 690 enlistments. So did 3,100 seeds of the simulator on three nodes with three copies, and 150 on four. The model held in 12.4 million states on a bad network, and in the nearest 3.5 million of two rewrites.

## Cost
- **Availability.** If an enlisted node stalls or dies while etcd is still down, its shards stop until it or etcd is back. They used to go on with two holders. `keel status` names it as a lost backup.
- If both holders lose their memory within two minutes of the third's failure, and that one stays dead, the shard stays closed until `keel forget`. It used to start afresh. That also holds if etcd has been down since then.
- One more rewrite of each such shard, two minutes after the failure.
- **Formats.** An entry has one more field, in etcd and in heartbeats; one in etcd without it is still read. There is one more kind of batch, of the same size. The message format is 12.
- **A packet** costs no more that could be measured: `keel-count` gave 4,943 instructions before and 4,939 after, in a build without link-time optimisation. The shipped build was not counted.

## Independent check
**Safety held.** No way was found for an enlisted copy to serve without a released batch, or for two owners to release. These were gone through by reading: a mark that outlives its epoch or is undone, a rewrite in flight,
a second owner, `past` losing an epoch, a fill that is half done or abandoned, late acknowledgements from a copy that was let go, and `keel forget`. After `keel restore-map --off` for both holders, an enlisted copy trusts
its entry just as a backup does that has not heard of its eviction, and no further.

**With etcd up, a node that returns and fails again costs no more than any failure.** In `keel-sim`'s new `third_holder`, a crash after the return stops flows for 45 ms at most, and flapping for 55.
With an election of 200 ms as well it was 225 ms, and with a hung worker 260. On a lab, four pauses in a row cost UDP 133 ms at most.

**The wait of two minutes is needed.** The holders' new runs have the entry and the third node's silence, and nothing else. Those are the same whether it died, or came back while the owner could not write, and then stalled.
The wait ends when that node restarts or says that it has no table. `keel status` names the node and the remedy, and the runbook now says why it is asked for.

**On real nodes** under load, `three_copies::a_node_that_returns_while_etcd_is_down_outlives_the_other_two` has the third node enlisted and stalled again, and the other two killed. Every flow survives.
So that it can wait for the enlistment, `keel status --json` now lists each shard's `enlisted` copies.

**Found and fixed.**
- [An owner without etcd waited for good](state-enlisted-copy-never-discharged.md) for an enlisted copy that had died.
- An owner refused no new flows for an enlisted copy that was overloaded, though packets waited for it (`refusal::it_refuses_them_for_an_enlisted_copy_that_is_behind`, seen to fail without the fix).
- `keel status` put a dead enlisted copy down to load or the MTU, and named the healthy backup too. It now says `backup_lost` (`an_enlisted_copy_that_has_died_is_a_lost_backup`). With a second kept copy that is in contact, it still names them all.

**Changed tests.**
- The model's recovery check had followed only failovers. It was right to fail: a rewrite that is no failover can end the wait for a dead copy, and the nodes did not treat that as urgent, which is the bug above.
  Its new form was also weaker, since it let a rewrite rescue a shard whose enlisted copy still ran. It now follows such a rewrite only if a kept copy is dead or has restarted.
- The simulator's and the storm's judges of loss count an enlisted copy as a holder. That only takes excuses away, so both are stricter.
- The six planted bugs that were made anew have the same meaning as before, by their diffs.
