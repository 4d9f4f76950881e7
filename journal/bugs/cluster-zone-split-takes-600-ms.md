# cluster-zone-split-takes-600-ms

## How it showed

When the link between two zones failed, the zone without etcd's majority stayed in the routes for 600 ms, and dropped all that it drew.

## Cause

It waited two failure timeouts and 500 ms, so that the side which takes the shards would not leave too. In a cluster of over nine it first had to miss every node of the other zone, most of which are heard only by turns.

## Fix

It leaves 150 ms after the cut, or 75 ms after the failure timeout if that is later: 225 ms at the default ceiling. In a large cluster, a peer that fell silent along with a lost one, and has missed its turn, no longer counts as within reach.

## Test

`partition::a_zone_that_is_cut_off_leaves_in_time_at_any_timeout_and_the_other_never_does` in `keel-cluster`, with 4, 12 and 48 nodes. It was seen to fail with the fix switched off.
The first case says mended: 196 ms. A draft that waited 200 ms, or 100 after the timeout, had measured 306 on a busy machine, so both were shortened.

## Cost

If a failover takes longer than that, as with a slow etcd, the side that makes it leaves the routes too, and returns when it is written. That costs a new BFD handshake, and meanwhile stops any shards that the side still had.

From about 200 nodes on, a peer's turn alone takes most of the 300 ms, so the zone left later than that. That has been [mended](cluster-large-zone-cut-is-late.md).

## Independent check

A zone that is left with no shard needs no beacon, and its test passes unchanged with [the new rule](cluster-survivors-leave-the-routes.md). The cost that is given above is real, and is bounded by etcd's delay.
