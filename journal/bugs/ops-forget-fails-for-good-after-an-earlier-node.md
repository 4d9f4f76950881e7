# ops-forget-fails-for-good-after-an-earlier-node

**Mended.** The last section says how.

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

## The nodes' own word

An independent test of the operator's procedures found that a wipe or a restore of etcd does the same, since only etcd has the note. To take a missing note for "copied" is the fix that lost events.

Each node now says in [the chronicle](../0630-a-chronicle-beside-the-log.md) when it has no warning left about its files, and for which forgotten runs. Two forgotten nodes count as having gone together only if neither had said that of the other. It is the stopped node's own word, which the fix that was undone lacked.

The test above asserted the needless failure. `forget_succeeds_after_another_node_only_once_the_next_has_copied_what_they_shared` replaces it: the command must still fail for a node that was down, or could not read its disk, and must succeed once it has finished. The other test is `a_nodes_word_that_it_has_copied_a_forgotten_run_outlasts_it_and_holds_for_no_other_run`.

A node that is stopped within about two seconds of finishing may not have told anybody, and one of 0.3.0 never does. The command then fails as before.
