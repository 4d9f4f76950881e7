# state-damaged-backup-stops-node

## How it showed
[state-drain-of-damaged-backup](state-drain-of-damaged-backup.md) left it: a node stopped if the log changed a damaged record in one of its backups, or if it emptied a table with damage outside the keys. All its other shards then failed over.

## Cause
The indexes and the derived state were shown a record that they had never seen come, and their own checks stop the node.

## Fix
Each slot has a 16-bit parity of the bits that the keys and the derived state depend on (`keel-state/src/store/damage.rs`). A copy that follows the log checks it before it changes, undoes, indexes or recycles a record.
On a mismatch it reports a difference and gives up the table. It acknowledges nothing more in that epoch, so no packet leaves on one table (rule 1), and says in its heartbeats that it has no table.
The owner then writes a new epoch for the same holders, which lets no kept copy go, and the backup is filled again.

An owner that meets a damaged record still stops, so that its backup takes over. Damage to an index or to the derived state itself can still stop any node.

## Test
- `keel-functions` `damage::no_flipped_bit_in_a_backups_table_stops_its_node` flips each of the 512 bits of a UDP flow, a TCP flow and a vacant slot. `damage::a_backup_without_its_table_lets_nothing_leave_until_it_is_being_filled_again`.
- `keel-state` `store::tests`: damage while filling, in an undo, and in a vacant slot of a table that is recycled.
- `keel-cluster` `stranded::a_backup_that_gives_up_its_table_gets_a_new_epoch_to_be_filled_in_and_is_not_evicted`.

All six were seen to fail with the check and the new step turned off, four of them with the panics that stopped a node. The damage was not repeated on a real node.

## Cost
Two bytes for each slot, and a parity for each record that comes, goes or changes its state. `keel-count` gives 2,244 instructions for Harborline's average packet, against the record of 2,221. A packet of a live flow is within 0.2%, and a record to a new backup costs 7% more. The damaged shard stalls for a heartbeat and a write to etcd, and for as long as etcd is down, as it did when the node stopped.

## Independent check
Can a healthy table fail its parity? Every write of a record was read. Each either notes the parity or writes a record that is alike, so it can only if two records that are alike differ in likeness.
Nothing tested that, and `damage::records_that_are_alike_have_the_same_likeness` now does, both ways, for every bit. It holds. The simulator also fails on any difference that a backup counts.
Damage that is found while a filling table is indexed is acted on at the next batch, which even an idle shard sends in half a second. Nothing was found, and no existing test was changed.

A damaged owner did not always stop first: see [state-damaged-owner-poisons-backups](state-damaged-owner-poisons-backups.md).
