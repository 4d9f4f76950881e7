# ops-forget-vouches-for-a-copy-that-never-finished

## How it showed

An independent test of the operator's procedures forgot a node, and crashed its partner while that was still copying. `keel forget` then succeeded for both, and a fifth of the log was on no remaining disk.

## Cause

[An earlier fix](ops-forget-fails-for-good-after-an-earlier-node.md) noted the first node as copied if no running node warned. Only the one that had crashed would have.

## Fix

That earlier fix is undone: a node counts as copied only if a command saw it while all other nodes answered. If one of two that went together comes back, it has to be seen again for the other.

A first attempt only demanded that the other nodes have every file that there was when they [last listed](ops-forget-calls-a-lost-first-hour-safe.md) the second one's disk. It missed a log that a blackout ended in its first hour, since the next log's files have the same names. Lengths cannot be compared, since a disk may have repeats.

## Test

The lab's `forget_succeeds_after_another_node_only_once_a_command_has_seen_that_copied` and `forget_knows_that_two_nodes_went_together_though_all_others_have_restarted`.

## Cost

Unless the command is run again after `--wait 0`, a wait that ran out, fencing or 0.2.0, it fails for the next node even if all had been copied. That node is forgotten all the same, and later ones are not affected.
Each node could note in etcd that it has finished, which would spare that. That was not built.
