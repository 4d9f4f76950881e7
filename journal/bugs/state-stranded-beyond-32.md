# state-stranded-beyond-32

## How it showed
Found by reading, and reproduced on real `Control`s. While 70 shards waited for a node that was out of reach, 70 later ones that had lost every copy did not all start afresh.

## Cause
A node named only the first 32 shards of which it had no table, and a peer remembered only its last heartbeat.

## Fix
The shards take turns, 32 to a heartbeat, and each turn lasts until every peer has been sent one. A peer remembers what it was told, which stays true for the rest of that epoch.

## Test
`stranded::shards_that_wait_for_a_node_do_not_keep_lost_ones_closed`, in `keel-cluster`. It was seen to fail without the fix.

## Cost
Eight bytes for each such shard of each peer. Heartbeats are no larger.
