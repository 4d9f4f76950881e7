# cluster-dead-writer-holds-up-survivors

## How it showed

It was suspected by the check of [the head start](cluster-lighter-side-takes-torn-shards.md), and then shown. One of five nodes died, a second wrote its failovers and died with a third, and etcd told of those 15 ms late.
The two survivors had taken none of their 29 shards 100 ms later.

## Cause

Any failover by a silent node, if it was learnt a beat after the silence began, passed for a heavier side that was writing. The lighter side waits 300 ms for that.

## Fix

A failover counts only if it has replaced a node of this side. One that a heavier side writes for a torn shard always does.

## Test

`partition::survivors_do_not_wait_for_a_node_that_died_just_after_it_wrote_a_failover`, in `keel-cluster`, was seen to fail without the fix.

## Cost

None. Survivors still wait the 300 ms for a node that replaced one of *them* and then died: that is just what a cut shows them.
