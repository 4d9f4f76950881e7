# cluster-shard-limit-got-round

**Partly fixed.** An independent check of [cluster-many-shards-slow-takeover](cluster-many-shards-slow-takeover.md) found it.

## How it showed

Three nodes in two zones founded a cluster of 300 shards, and the lone node held all of them. Twelve nodes with 1,200 were drained to three, which held about 800 each. [Nothing was refused](../first-cases.md#the-carry-over-of-cluster-many-shards-slow-takeover).

## Cause

The limit was checked only at founding, and only on average.

## Fix

Both now ask the real placement how many shards each node would hold. The steward and the placement are unchanged.

- **A new cluster does not start** while its zones would give a node over 256. Two nodes may found one of 256 shards, and no longer of 300: the third would otherwise join a cluster in service.
- **`keel drain` refuses** to take a node over 256, or further over. It names the setting, its value, the node and the remedy.
  One node may always be out of a cluster that is within the limit, as in a restart. Otherwise no node of four that were founded at the limit could ever be drained.

A starting node also knows from the moment it registers whether the cluster has a map, and then waits for nothing.

## Test

These, in `keel`, were seen to fail with the two checks turned off:
- `a_new_cluster_does_not_start_with_too_many_shards_on_the_nodes_of_a_small_zone`
- `drains_do_not_shrink_a_cluster_below_the_limit` and `nor_do_they_if_each_node_is_forgotten_before_the_next`

Three more check what must not be refused. No test in the suites runs the command into this refusal, so that was done by hand on a lab.
Of five nodes with 500 shards, one was drained, and a second was refused because n4 "would hold 346". SIGTERM stopped it all the same, n4 then held 346, and the stopped node started again.
The three nodes in two zones logged their refusal, and waited.

The former expected failure began with those three nodes in the steward's own rig, where no founding is checked, so only another placement could have passed it. The first test above takes its place, with the same cluster and bound.
It also stays for what is left, with the same assertion, as `open_bug_a_node_that_is_left_alone_in_its_zone_holds_no_more_shards_than_the_limit`: four nodes, of which one dies.

## Cost

A second drain may be refused, and so may any drain in a cluster that is already over the limit. SIGTERM still works.
`keel drain` now works out a placement, and so does each founding node if there are zones. At the limit, on a busy machine, that took 60 ms or less for 12 nodes, 1 to 4 s for 48, and 15 to 50 s for 160. No format changes.

## What is left

A failure cannot be refused, and a SIGTERM must not be. Either, or the one drain, can double what the last node of a zone holds. Two drains that are given in the same instant can both pass.
A node that joins as the first of a second zone holds every shard, even if it is only a second late for the founding. To refuse it would keep a cluster from ever gaining a zone.
`keel status` warns of all these. To meet 300 ms in them would take another layout of the map, or copies in one zone, and neither was tried.
