# ops-forget-fails-for-good-though-the-other-node-is-back

## How it showed

An independent test of the logs forgot two nodes together, and started one again, as the manual says. `keel forget` still failed for the other.

## Cause

The note in etcd had the names of the nodes that went together, and was never compared with who is still forgotten.

## Fix

It has their runs, and a run counts only while it is its node's last.

## Test

The end of the lab's `forget_vouches_for_neither_of_two_nodes_that_went_together_however_often_it_is_run`.

## Cost

That a node came back without its disk shows only in the count of the events' numbers.
