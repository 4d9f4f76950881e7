# apply-rerun-skips-pool-wait

## How it showed

This was a lead, seen once. It reproduces: on four nodes, with etcd's answers to n3 dropped, `keel apply` with a new pool was run twice. Both runs failed, and then 160 of 200 new flows worked.

## Cause

Adding addresses takes two versions: the first makes them known as retired, and the second gives them out. The second run found them known, and stored the second version at once. n3 had neither, and dropped the answers to those addresses.

## Fix

`Policy::steps` makes two versions whenever a change gives out an address that is not given out now, so a rerun waits just as the first run did. That needs no memory of how far the first run came.
Each wait is [the proof](log-apply-skips-owner.md) that the version is in force, which also covers nodes that own no shard. One that was away stays out of the routes until it has caught up.

## Test

`keel-functions` `policy::a_change_of_the_pool_that_was_cut_short_still_waits_before_it_gives_addresses_out`. It was seen to fail without the fix.
The same steps on a lab now leave 200 of 200 flows working, and a run after the fault finishes the change. If n3 has no TCP at all, its own shards refuse new flows meanwhile, as [any that is behind](log-apply-returning-node.md).

## Cost

Putting a retired address back takes two versions too, and a rerun ends with a higher version number than one run would have.

## Independent check

The same steps were run again: both runs fail, 200 of 200 flows work, and a run after the fault finishes the change. No existing test was changed.
