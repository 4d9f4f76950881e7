# ops-forget-vouches-for-a-copy-that-never-finished

## How it showed

An independent test of the operator's procedures forgot a node, and crashed its partner while that was still copying. `keel forget` then succeeded for both, and a fifth of the log was on no remaining disk.

## Cause

[An earlier fix](ops-forget-fails-for-good-after-an-earlier-node.md) noted the first node as copied if no running node warned. Only the one that had crashed would have.

## Fix

The other nodes must also have every file that there was when they [last listed](ops-forget-calls-a-lost-first-hour-safe.md) the second one's disk.

## Test

The lab's `forget_knows_that_two_nodes_went_together_though_all_others_have_restarted`. It had passed only because it asked before the warnings were over, and now waits for that.

## Cost

If no node remembers that disk, the two count as having gone together.

## Left open

That test still shows it if a blackout ends the log in the hour in which it began, since the next log's files have the same names: `open_bug_an_ended_log_that_shares_its_only_hour_with_the_next_is_missed`. Older hours are copied last, so a longer log is missed.
Lengths of files cannot be compared, since a disk may have repeats. To distrust each node whose command ran out of time would fail the next command for good on every large log.
