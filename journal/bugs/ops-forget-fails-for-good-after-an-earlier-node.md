# ops-forget-fails-for-good-after-an-earlier-node

## How it showed

An independent test of the logs retired a node under 0.2.0, or with `--wait 0`, and another long after. `keel forget` failed for the second however often it was run, though every block was on two disks.

## Cause

[An earlier fix](ops-forget-calls-the-last-copy-of-the-log-safe.md) took each forgotten node that no command had waited for as having gone with the next, and stored that. The guess that this fails only once was wrong.

## Fix

The command that forgets a node first notes the earlier ones as copied, if all other nodes had heard of them and had compared their disks since. That is the same condition that it waits for afterwards.

## Test

The lab's `forget_succeeds_after_a_node_that_was_copied_with_no_command_waiting`.

## Cost

The stopped node cannot say whether it had finished copying, so for that only the count of the events' numbers vouches. If another node is down or has just started at that moment, the two still count as having gone together.
