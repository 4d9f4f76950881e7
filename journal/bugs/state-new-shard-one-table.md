# state-new-shard-one-table

## How it showed
A new shard's first backup stalled before the first batch, and so did the next. The first woke, stored the log as a kept copy, and was named again. Packets then left while it only filled, and no other table was kept, so one crash lost them.

## Cause
A backup made its table from the log only if the shard's very first batch came while it was a backup. One that had stored that batch earlier fell through to an ordinary fill, which relies on a kept table that a new shard does not have.

## Fix
A backup with no table whose log goes back to the shard's start replays it, and is complete before it acknowledges a batch of its epoch. The owner forgets nothing before a commit, so every backup of a shard's first commit is such a one.

Having the kept copy build a table as the batches came would need no replay. But it has said that it will have none in that epoch, and rule 11 relies on that.

## Test
`young_shard::a_backup_that_first_stored_the_log_as_a_kept_copy_is_complete_before_a_packet_leaves`, in `keel-state`. It is the first case, with changes in the stored log and a crash of the owner added. It was seen to fail without the fix, and passes with it.

## Cost
The replay is done in one step. It is of at most a retained log, and needs two failovers in a shard's first moments. It was not timed.

## Independent check
The fix was read, and the random search that found the bug was run on 2,513 fresh seeds, with over 400 shards that started afresh. Nothing was found. The planted bug keeps its meaning.
