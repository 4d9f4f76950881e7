# state-damaged-owner-poisons-backups

## How it showed
[state-damaged-backup-stops-node](state-damaged-backup-stops-node.md) took it that an owner which meets a damaged record stops, and its backup takes over. That was tried for each bit of each common kind of record, and does not hold.
In a first trial of about 10,000 cases, 666 stopped a backup, or the next owner as well. All but one of those had a backup filled from the damaged owner. That is a poison which follows the shard: the node that replaces the backup is filled with the same record.

## Cause
- An owner checked nothing. It sent a damaged record to a new backup, which noted a parity for it as it came, or logged a change that made sense only of the damaged one.
- The bit that says that a flow has a former connection was in no parity. Set wrongly, it made the flow's expiry call itself until the stack was used up.
- A mapping whose count of flows had fallen was removed early, through the log. Each owner in turn then stopped when its last flow ended.
- A cleared bit among the taken ports made the owner give one out twice. That stops every backup, and not the owner. This one was found by reading.

## Fix
An owner checks a record's parity before a transaction reads it, before it goes to a new backup, and before a change in place that reaches beyond the record. On a mismatch it stops, with the batch unsent.
The bit of the former connection is in the parity. A flow whose mapping has gone just ends. A draw of a port checks the block's bits against its count.

If the owner has the shard's only complete copy, to stop loses the shard. To go on would have stopped the new backup, or the next owner, and the owner itself when the record expired.

**No bug:** damage to an index, on any node, and to a backup's derived state. Neither is ever sent. The node stops when it meets it, and the other copies are as they were. This was read, and not tried.

**Not mended.**
- Damage that stops nothing can still be wrong for that one flow. A packet on the fast path checks no parity, and a flow whose key is damaged, in the record or the index, is not found, which looks just like a new flow.
  A record's counts, deadline and TCP numbers are in no parity, and only `keel verify` shows them. Keel relies on ECC memory for all that.
- The rest of an owner's derived state could still make it log a record that stopped its backups, until [a later fix](state-contradicting-record-stops-backups.md). None was tried here. Each structure would need a parity of its own,
  or else every check of the derived state would have to become an error that a backup can return, together with a way to say that the owner is the one at fault.

## Test
`keel-functions` `damage::no_flipped_bit_in_an_owners_table_stops_another_node` flips each bit of seven records, with and without a new backup, and lets a backup take over if the owner stops.
The figures above are from an earlier form of it, with the parity check off and without the 32 bits around that of the former connection, since that one aborts the test. With only the mapping's fix left out it failed too.
`occupancy::ports::tests::a_port_that_an_owners_memory_has_freed_stops_no_backup`. It was seen to fail without its check. None of this was repeated on a real node.

## Cost
`keel-count` gives 2,340 instructions for Harborline's average packet, against the record of 2,328. A packet of a live flow costs 0.5% more, a close or an expiry 1.5%, and a record to a new backup 2.9%.
A draw of a port reads all of its block's bits. No format has changed.

The lab test `checking::explanations_come_true_and_only_a_damaged_copy_is_reported` began to kill the backup that it damages, twice out of two, by a segmentation fault with a bad sixth byte in the address. That is the byte which it writes,
wherever it finds the flow's addresses in any unnamed mapping, stacks included. It now leaves out the mappings that do not ask for huge pages, and passes. It still fails unless it finds the record, and its checks are as they were.

## Independent check
Can a healthy owner stop? By reading, no: the parity and the test for records that are alike share one mask, a change in place that is not alike notes the parity anew, and the masks of a draw are right for a block of any size and place.
The bug that was left open is [partly mended](state-contradicting-record-stops-backups.md).

The change to the lab test did not go far enough. A running node's `smaps` shows that the allocator asks for huge pages for the heap too, so the test could still write into a freed copy of the record, whose first word is a pointer.
It now also leaves out mappings that reserve no swap, as the heap does not, and writes only where the sixth byte is zero, as in no pointer. It must still find the record, and its checks are as they were.
A mapping keeps its flag in a process for which transparent huge pages are turned off; that was tried. The same for a whole machine was not. A kernel built without them sets no flag, and the test would fail, saying that it found no record.

A second check found that change to the lab test right, and the test as strict: it flips the same bit, must find the record, and must see the same reports. The old one could write into a pointer.
A table's records are always in a mapping that asks for huge pages and reserves swap, and the sixth byte of this flow's count of packets is always zero. It passed four times out of four on a loaded machine.
