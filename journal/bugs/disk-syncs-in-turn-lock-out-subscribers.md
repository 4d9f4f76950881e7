# disk-syncs-in-turn-lock-out-subscribers

## How it showed

An independent test of [an earlier fix](disk-slow-syncs-confirm-nothing-and-lock-out-subscribers.md) had the disks sync one file at a time. From about 90 ms for each, new subscribers were refused.

## Cause

A batch always had up to 16 files, and a disk gets its own node's and a peer's at once. That took over three seconds, and so did each repeat.

## Fix

`pace.rs` halves the batch whenever a disk has run out of time, and doubles it when both are quick. It also does so after two minutes, or each failover would shrink it for good on a disk that is slow but syncs side by side.

## Test

`a_disk_that_syncs_one_file_at_a_time_gets_fewer_until_it_keeps_up`. A lab had 60 shards on three nodes, 250 ms for each sync, and 200 new subscribers a second. Of the last 1,000 in 50 s, 828 got no port before the fix, and 7 after it. That is one run each, and the second was a less optimised build on a busy machine.

## Cost

On such disks a batch may fail, and be warned of, every two minutes. Its events come again. The backlog must hold the events of one round of all the node's files.
