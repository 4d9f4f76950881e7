# state-awaited-copy-takes-over-in-vain

## How it showed
An independent check of [state-awaited-in-vain](state-awaited-in-vain.md) found it by reading. A shard awaits two kept copies, and all its holders end. One copy's node is down for good, and the other is in reach.
The shard does not start afresh, and waits for `keel forget` as it did before that fix.

## Cause
The copy in reach takes over at once, to find out that it cannot serve, while a start afresh waits for the members to be calm. Its entry has holders that run, so it is no longer seen to be hopeless, and still lists the absent node.

## Fix
Such a shard is started afresh by the best node in reach that its entry does not list, and no kept copy takes over while there is one. Any holder that has restarted is such a node.

**What is left.** If only kept copies are in reach, one takes over as before.

## Test
`exposure::an_awaited_copy_in_reach_does_not_make_such_a_shard_wait_for_one_that_is_not`, in `keel-cluster`, failed without the fix. Its rig has no engines, so it shows the needless takeover, and not the wait that follows. There is no case on a lab.

## Cost
None.

## Independent check
By reading, and by running its test. The kept copy defers only when every holder has ended, which already counts as a lost shard, so no flow is given up that was not before.
Nodes that disagree on the founder do not all wait, since each defers only to a better one. The founder has the kept copy's node for a backup if it has no other. Nothing was found. It was not run with engines.
