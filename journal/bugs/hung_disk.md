# hung_disk

## How it showed
Writes to one node's log hung, and its shards refused new subscribers, with no warning.

## Cause
The sink waited for its own disk without limit, and deleted old hours on the same thread.

## Fix
Since [log-hung-search](log-hung-search.md), a write that hangs for 3 s fails, and so does each later one to that file until it returns. The sink takes that as a broken disk: it warns, and asks two other nodes.
A node whose disk hung for another's events is asked last for 30 s. Expiry and the scrub have threads of their own.

## Test
`block_log::disk_tests::a_disk_that_hangs_counts_as_broken`, which did not end with the limit on writes taken out. The case says `mended`: 100 of 100 new subscribers get a flow, and there is a warning.

## Cost
Events wait 3 s for each file that begins to hang. A disk that needs more than 3 s for a sync counts as broken.

## Independent check
The case says `mended` on the merged code. Nothing more was found by reading.
