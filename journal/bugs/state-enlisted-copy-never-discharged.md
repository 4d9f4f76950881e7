# state-enlisted-copy-never-discharged

## How it showed
An independent check of [state-third-node-needs-etcd](state-third-node-needs-etcd.md) found it by reading, and reproduced it in the simulator. With four nodes and three copies, an owner is cut off from etcd, which is otherwise up.
Two nodes stall and return, and the owner enlists one of them. That one dies. The owner's shards stop for as long as it cannot reach etcd. Before enlistment they went on.

## Cause
Such an owner has a peer write its failovers, and nothing else. With another node in reach, the rewrite that ends the enlistment adds that node and evicts nobody, so it is no failover.

## Fix
While an owner has enlisted a copy, any rewrite of that shard is given to a peer too (`control/delegation.rs`). So the copy also becomes a backup at once, as it does when the owner reaches etcd itself.

## Test
`faults::third_holder::an_owner_without_etcd_goes_on_when_the_copy_that_it_enlisted_dies_beside_a_spare`, in `keel-sim`. Without the fix, flows stopped until the end of the run with each of its 16 seeds.

## Cost
None.

## Independent check
By reading, it is safe to delegate any such rewrite: it is the same swap of the same entry, and the peer still requires that the sender is its new owner.

The change to the model's recovery check is right. Without an enlistment the check is as it always was. With one, it lets a rewrite that is no failover rescue a shard only if a kept copy has gone, which is a part of what it allowed before.
With two kept copies, that may be the one that is not enlisted. `a_third_copy_is_enlisted_at_any_point_and_outlives_both_holders` holds.

`an_enlisted_copy_that_has_died_is_a_lost_backup` fails without its fix: the cause is then `unacknowledged`.
