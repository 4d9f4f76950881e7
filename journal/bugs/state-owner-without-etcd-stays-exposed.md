# state-owner-without-etcd-stays-exposed

## How it showed
In [a review](../third-review.md), 28 of 240 random histories of cuts ended with a shard on two nodes of three, though the network was mended and etcd was up. Each had a node that could not reach etcd.
Two crashes would then have lost that shard, with a third node in reach. The same kept a shard in one zone.

## Cause
Only the owner adds a backup. One that cannot reach etcd had a peer write its failovers, and this rewrite is none.

## Fix
It also gives a peer each rewrite that adds a backup which an exposed shard needs, when it has no failover to give. It is still the owner's own compare-and-swap, so it is as safe as if the owner had sent it late.

## Test
`exposure::an_owner_without_etcd_has_a_peer_write_that_its_shard_is_covered`, in `keel-cluster`, failed without the fix. The review's random histories were not kept, and were not run again.

## Cost
None. Planned moves of such an owner still wait until it reaches etcd.

## Independent check
**Found, and mended.** A backup in a second zone takes one of the owner's two turns to make copies. Planned moves of earlier shards took both, and since nobody wrote those, they kept them. The later shards stayed in one zone.
An owner that has nothing else to give a peer now gives it the first backup that a shard needs, whatever moves it has planned (`Steward::first_cover`). That may be only one shard in half a second.
`exposure::planned_moves_of_an_owner_without_etcd_keep_no_shard_in_one_zone` was seen to fail without that.

**Held.** The map came to rest in that test, and in clusters whose second zone was replaced by new nodes. By reading, a failover is always given first, and a backup that has given up its table is refilled by one.
