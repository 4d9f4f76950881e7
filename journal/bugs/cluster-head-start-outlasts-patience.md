# cluster-head-start-outlasts-patience

## How it showed

By an independent check of [the head start](cluster-lighter-side-takes-torn-shards.md). With heartbeats of 30 ms and a timeout of 150, one of two zones crashed, and the other left the routes before it took the shards.
`keel status` warns of no such timers. The default heartbeat was not affected.

## Cause

The lighter side waited three heartbeats for the dead to write first, but a side that has no shard leaves 75 ms after the timeout, whatever the heartbeat.

## Fix

The head start is one heartbeat and 20 ms, and still three heartbeats at most: only the moment at which the sides notice the cut depends on the beat. A side has at least 45 ms from its end before it leaves, as it had with the default.

## Test

In `keel-cluster`'s `partition`: `the_zone_that_survives_stays_in_the_routes_though_heartbeats_are_slow`, which was seen to fail without the fix. `the_heavier_side_takes_every_torn_shard_though_heartbeats_are_slow` and
`the_zone_without_etcd_leaves_in_time_though_heartbeats_are_slow` guard what the fix could have cost.

## Cost

With heartbeats of over 10 ms, a side that is cut off may leave the routes later, by as much as they are over: 275 ms after the cut with 60 ms and a timeout of 150. Nothing changes with 10 ms or less, for a packet, or in a format.

## Independent check
The sums hold for any heartbeat, by reading. [The longer wait for a writer](cluster-dead-writer-holds-up-survivors.md) could be set off by a dead one, which is mended.
