# ops-forget-calls-the-last-copy-of-the-log-safe

## How it showed

An independent test of the operator's procedures stopped a node, and then emptied or damaged the disk with the second copy. `keel forget` said that the log was on two other disks. It was on none.

A reading of [an earlier fix](disk-log-is-lost-when-nodes-are-forgotten-in-turn.md) had found the same for the second of two dead nodes, if all others had restarted since the first was forgotten.

## Cause

The lack of a warning was taken for proof. A scrub copies what its own disk has, so nobody misses what nobody has. And that a forgotten node was not copied yet was known only in the nodes' memory.

## Fix

The command asks for proof: `tally.rs` joins the numbers of the events on all remaining disks, and compares them with the checkpoints and with the owners' counts. That covers an empty disk, an old one and damage alike. To distrust each node that had restarted meanwhile was considered, but misses damage, and fails after every upgrade.

A log that has ended, and was only on the two nodes, leaves no number to miss. So etcd also notes when a command has seen a forgotten node's files copied, and which other nodes were then uncopied.

## Test

`events_that_no_disk_has_are_missed_unless_their_hours_have_gone_from_all`, and the lab's `forget_misses_events_whose_other_copy_has_been_lost` and `forget_knows_that_two_nodes_went_together_though_all_others_have_restarted`.

## Cost

Every node reads its whole log once for each `keel forget`. That was not timed. A hole from long ago fails the command until `keep_days` deletes it. So did a node that was forgotten with no wait, [until that was mended](ops-forget-fails-for-good-after-an-earlier-node.md). A new request, in format 15, and a key in etcd that 0.2.0 passes over.

## Left open

If a whole ended log was on the forgotten node and on a disk that has been emptied since it stopped, nothing is missed. The lines of the earliest version have no numbers.
