# status-and-events-disagree-about-a-lossy-node

## How it showed
Found by [following the manual](../reading-the-manual.md). With 30% loss towards one node, `keel status` called it `joining` and counted two failovers. `keel events` said that it `failed`, and counted one.

## Cause
An eviction is counted once for each *life* of a node, and a node began a new life at each entry that replaced it. A dead or cut-off node tells nobody of that. A lossy one does, so the partner that gave it up next reported another life.
And neither command was told why a node was out.

## Fix
A new life begins only when an evicted node is given a shard again, other than in a failover. A node says whether it is withdrawn for want of contact, and a witness whether it still had the node's heartbeats. Both commands then say `isolated`.

## Test
`a_node_that_its_partners_give_up_one_by_one_is_counted_once_and_knows_that_it_is_isolated` in `keel-cluster`, and the lab's `a_node_that_no_detour_reaches_is_left_out_until_its_paths_work`.

## Cost
Format 15 adds one flag to a node's view and one to a sighting, so the old words stay until an upgrade is finished. A node that returns, is drafted in another's failover, and fails again before any shard has moved back, counts once.
The counts can still differ as docs/monitoring.md says: events are lost at a restart, and witnesses that are over two seconds apart make two.
