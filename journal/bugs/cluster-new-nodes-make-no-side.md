# cluster-new-nodes-make-no-side

The fix of [cluster-restarted-side-has-no-beacons](cluster-restarted-side-has-no-beacons.md) left it.

## How it showed

On a test's clock. Two nodes of three lost etcd, two more were added, and the third was cut off with those. Its side carried 20 shards of 30, and all five stayed in the routes. It was the same if the cut came first.

## Cause

One node by itself can carry nothing, so a node that has lost only one peer sends no beacons and takes no claims. The nodes that it knew only by their beacons were added after that count.

## Fix

They are counted too (`parted` in `keel-cluster/src/control/reach.rs`).

## Test

`a_side_without_etcd_leaves_for_one_old_node_and_two_new` in `keel-cluster`'s `partition`. Without the fix, that cut was seen to leave all five in the routes. It also checks that the two return when the others die.

## Cost

None in speed or format.
