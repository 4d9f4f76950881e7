# state-contradicting-record-stops-backups

## How it showed
[state-damaged-owner-poisons-backups](state-damaged-owner-poisons-backups.md) left it: an owner whose derived state was damaged could log a record that contradicted the others. Each backup in turn stopped at it, with all its other shards.

## Cause
- The derived state answered such a record with a panic, on any node, although it is input to a backup.
- The owner's own checks were weaker than they looked. A block did not know its subscriber, so any subscriber that had room in some block passed for the holder of any.

## Fix
A block knows its holder. Before a record is counted, the derived state checks that its address is the shard's, that its port exists and is free, that its block is nobody's or its subscriber's, and that the subscriber can have an entry.
If not it says so (`Derived::is_contradicted`), and does not panic. A backup then gives up that table before it acknowledges the batch, by the way that it has for [its own damage](state-damaged-backup-stops-node.md).
An owner stops with the batch unsent. It also stops if a subscriber's own block turns out to be nobody's. So a damaged address or list of blocks stops only the owner, and the shard fails over.

**Partly mended.** Where the damage also hides the contradiction from the owner, no node stops, but the shard has no complete backup until one of those flows has gone: see docs/known-defects.md.
At the first sight a backup cannot tell a wrong record from damage to its own derived state, and the two need opposite actions. A second sight, in a new table, would tell. The owner would then have to be told which record to end,
which takes a new message, and a way to end a record of any class. That was not tried. The owner has [since been made to see](state-misled-owner-has-no-backup.md) most such damage.

Damage to a node's own index or derived state still stops that node when it meets it, and no other.

## Test
In `keel-functions`:
- `occupancy::ports::tests::a_subscriber_that_an_owners_memory_has_moved_stops_no_backup` was the expected failure, and is unchanged.
- `damage::a_record_that_contradicts_the_others_costs_a_backup_only_its_table`, with an owner that is wrong about the number of subscribers, the size of a block, or the first port. It goes on through refills to a takeover.
- `damage::an_owner_stops_before_it_sends_a_record_that_it_finds_to_contradict_the_others` and `occupancy::ports::tests::only_a_free_port_of_a_block_that_is_no_other_subscribers_can_be_claimed`.

The first two were seen to fail without the fix, the second with the panic that stopped a backup. The owner's test passes without it too: it holds a stop that the fix had to keep. None of this was repeated on a real node. Five planted bugs near the change are still caught, two of which were made anew.

## Cost
Four more bytes for each block of the pool, in each copy. `keel-count` gives 2,354 instructions for Harborline's average packet, against the record of 2,328 and the 2,340 of the last fix to this code.
Against the record, which other fixes have moved from too, a new UDP flow costs 6% more, a new TCP flow 3%, and a record to a new backup 10%. No format has changed.

## Independent check
Can a healthy history look like a contradiction? No way was found. Only two checks are new, since the others used to panic: the holder of a block, and a subscriber's own block that is nobody's.
By reading, every copy's derived state sees a part of a table that its owner once had, and both checks hold for any such part:
- A fill sends only records that have not changed since it began, and it begins between two batches, for an enlistment too. An undo, a rehearsal and a replay pass through the owner's own states.
- A former connection and a flow that shares a port claim no port. A block's holder is set anew whenever the block is empty, so a recycled table inherits none.
- No address is ever taken out of those that were added, so a table has a place for each.

`damage::no_record_of_a_healthy_owner_contradicts_the_others` is new, since the simulator never changes the pool. It mixes pool changes, releases, shared ports, replaced connections, rehearsals, refills and takeovers on a pool of a few blocks.
It held for 900 seeds, of which it keeps 12, and fails if a block remembers its first holder. 400 fresh seeds of the simulator held too, which has fills that are half done and undone batches, and fails at any table that is given up.
