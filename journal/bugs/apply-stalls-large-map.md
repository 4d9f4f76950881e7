# apply-stalls-large-map

## How it showed

An independent check of [log-apply-skips-owner](log-apply-skips-owner.md) ran `keel apply` under traffic on four nodes with 1,024 shards, while etcd's answers to n3 were dropped.
18 packets of live flows were lost as `drop_stale`, and none in the control. With 24 and 256 shards none was lost, and the longest waits were 17 and 42 ms.

## Cause

That fix made it: each version gives every shard a new epoch, and a shard stalls until its holders all have the entry. A node that does not hear from etcd gets entries in heartbeats, 16 at a time, and all its peers
went through the whole map in the same order. So the stall grew with the cluster's shards, and not with the node's own. By arithmetic it would be two seconds with the 3,000 shards of 500 nodes.

## Fix

For half a second after it has learnt an entry with the cause `policy`, a holder gives that to the shard's other holders ahead of the rest of the map, whenever their maps differ in height.
It does so even if the other's is the higher, since then each may lack some. One beat in four is left for the rest.

## Test

`keel-cluster` `policy::a_holder_that_does_not_hear_from_etcd_soon_has_its_own_shards_new_entries_however_large_the_map`. Without the fix the node lacked 112 of its entries after 100 ms.
The same steps on the lab now lost no packet, in one run. The longest wait was 152 ms, on a machine so busy that the control's was 216 ms.

## Cost

Some heartbeats are longer for a moment after a change. No format changes. The stall still grows with the shards that two nodes share, by 10 ms for about a dozen.
