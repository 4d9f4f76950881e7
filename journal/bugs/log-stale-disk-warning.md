# log-stale-disk-warning

## How it showed
A node's disk failed, and the operator drained the node and mended the disk. The warning and its alert went on until the node owned a shard again.

## Cause
A warning changed only when the node had events of its own to write.

## Fix
While there is nothing to write, the node writes one entry of the batch that failed again, every 2 s, to its own disk or to the others'. That is a repeat, which the log allows, and a true test.
Writes for other nodes now begin and end the warning too, so a drained node warns of a disk that fails later. An empty write no longer ends it.

## Test
`block_log::disk_tests::warnings_end_with_their_cause_though_there_is_nothing_more_to_write`, which failed with the retry taken out. The case says `mended`.

## Cost
A repeated line for each failure. While an idle node has just one disk of the two that it needs, and that is another's, that one gets the line every 2 s.

## Independent check
The case says `mended` on the merged code. No warning was found that outlasts its cause for good. The scrub's could for a minute after a pass of 0.6 s, which is as long as the lab's tests wait.
It now tries again after ten times the pass, from 10 to 60 s.
