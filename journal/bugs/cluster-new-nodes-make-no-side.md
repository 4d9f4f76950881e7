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

## Independent check

It held. On a test's clock, one or two of three to five nodes lost etcd and one or two were added, with or without a short cut and etcd's return. Then nodes died, or lost one link or all: 288 runs, with the fix and without.
Two differed. In both, two nodes without etcd lost the only peer that they knew, and left the routes for two new ones that carried 8 shards of 12. They exchange no packets with those, so that is a partition, even if a crash began it.
No survivor left when all the new nodes died too, or once etcd had returned. By reading, a restarted node counts no side until it has read the map, and a stranger that has died can take nobody out, since only a fresh claim does.

The test fails without the fix. The fuzzer's old inputs all still pass. The removed one was for a mistake of the rig, which now has two guards against it: with both taken out the seeds fail, and that input is not needed.
