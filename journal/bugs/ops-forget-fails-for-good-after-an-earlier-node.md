# ops-forget-fails-for-good-after-an-earlier-node

## How it showed

An independent test of the logs retired a node under 0.2.0, or with `--wait 0`, and another long after. `keel forget` failed for the second however often it was run, though every block was on two disks.

## Cause

[An earlier fix](ops-forget-calls-the-last-copy-of-the-log-safe.md) took each forgotten node that no command had waited for as having gone with the next, and stored that. The guess that this fails only once was wrong.

## Fix

A fix had the command note the earlier nodes as copied, if all other nodes had compared their disks since. It [lost events](ops-forget-vouches-for-a-copy-that-never-finished.md), since the stopped node cannot say whether it had finished, and was undone.
The refusal stands. Running the command again for the first node prevents it, and ends it once the second has been started again.

## Test

The lab's `forget_succeeds_after_another_node_only_once_a_command_has_seen_that_copied`.

## Cost

If the second node cannot be started, the command keeps saying that both folders must be kept.

## Left open

The expected failure is `forget-fails-after-one-that-nobody-saw-end`. An independent test of the operator's procedures found that a wipe or a restore of etcd does the same, since only etcd has the note, and `keel restore-map` cannot write it back.
To take a missing note for "copied" is the fix that lost events. The nodes would have to keep the note themselves, in a registration, which was not built.
