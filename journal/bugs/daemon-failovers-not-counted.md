# daemon-failovers-not-counted

## How it showed

A node was cut off and healed three times. `failovers` in `keel status`, and `keel_failovers_total`, rose by one.

## Cause

An eviction is named by the member and its `life`, which the member gives in its heartbeats, so that all the nodes that take part in one eviction name it alike.

- A node began a new life only if it saw the very entry that evicted it. One that is cut off from etcd sees only a later one.
- A second way, found while mending the first: if the node had restarted or been forgotten before its peers evicted it, they took its life to be 0. That name is taken if the run has failed before.

## Fix

A node also begins a new life whenever it learns an entry and has missed the one before. It cannot tell whether it was evicted in between, and a life too many is counted nowhere.
Its peers remember the life that an ended run was in (`keel-cluster/src/control/`).

## Test

`failover_count::a_node_that_is_cut_off_again_and_again_is_counted_each_time` and `so_is_one_that_has_failed_before_and_whose_run_ends_before_it_is_missed` in keel-cluster. Both were seen to fail without the fix.
The first case now says `mended: a node was replaced 3 times, and failovers rose by 3`.

## Cost

None, and no format changes. As before, one eviction counts twice if the node begins a new life just as it fails, and only some of its partners hear of that.

## Independent check
The change of life and the memory of ended runs were read. Nothing was found beyond the double count under Cost, and no new experiment was made. The first case was run again on the merged code, and says `mended`.
