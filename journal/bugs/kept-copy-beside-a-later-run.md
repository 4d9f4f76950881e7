# kept-copy-beside-a-later-run

## How it showed

`make fuzz` failed on the target `map`: a node stopped on the invariant "an entry names a backup on another node (rule 1)".
The input puts one entry in etcd. Its backup is run 2 of node 0, which has never registered, and its past gives run 1 of node 0,
which is running, a kept copy. Its owner has no table.

## Cause

A kept copy that takes over keeps every backup that is not itself and has not failed. Run 2 is another member, and is only
suspected, so run 1 proposed itself as the owner with run 2 as a backup: one node twice.

By reading, no node writes such an entry: one that makes run 2 a backup knows that run 1 has ended, and leaves it out of the past.
It takes an etcd that was damaged or edited. But the entry is well formed, so a real node adopts it, and no input may break an
invariant. The target is right.

## Fix

A kept copy does not take over while a later run of its own node is a holder (`Steward::take_over`). It has been replaced, if the
entry is true, and a run that knows so from a registration proposes nothing either.

## Test

`two_runs::a_kept_copy_does_not_take_over_from_a_later_run_of_its_own_node` in `keel-cluster`, seen to fail on the same invariant
without the fix. `a_kept_copy_takes_over_from_an_earlier_run_of_its_own_node` passes with and without it. The input is in
`map.bugs.hex`, and passes. One attempt to make an owner readmit the kept run beside the later one did not break the invariant,
so `readmit` is unchanged.

## Cost

None for any entry that a node writes. Under such a damaged entry the shard waits for another copy to take over.

## Independent check

By reading, the fix keeps no shard closed in any history that nodes can write. No test was added or run for this check.

- The new arm needs an entry with a holder, and a kept copy of the same node with a lower incarnation. If the holder's is the lower,
  the kept copy's own registration shows that it has ended, and the arm does not apply. So a writer that has not yet heard of a restart does no harm.
- A writer adds only itself, or a run that its detector watches, and `handle_registration` puts that run in `Members` first.
  So it knows that every lower run of that node has ended.
- Every rewrite either empties the past or filters it by `has_ended` (`next_entry`, `refill`, `create`, and the one in `moves.rs`).
  So the entry that adds the higher run drops the lower. That can come back only as a holder, which rule 1 forbids while the higher one holds.
- This compares only incarnations, so it also holds if a wiped etcd and a calendar that went back have put them out of order.

Under a damaged entry, the kept copy does not count as unable to lead. If no other copy can take over, the shard stays closed until that node restarts.
