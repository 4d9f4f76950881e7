# packets-block-released-as-the-log-begins-is-never-assigned

## How it showed

An independent test of packets found it. The log was turned on with 3,000 blocks held. For those that were released before their turn, an IPFIX collector got only the release.

## Cause

Such a block has only a release, whose `since` is the log's start. IPFIX has no `since`.

## Fix

The node sends the assignment before any release that dates from the log's start. A second event in the shard would need room, which a release must not.

## Test

`a_block_that_was_held_when_the_log_began_is_assigned_before_it_is_released`, in `collector.rs`.

## Cost

One repeat for each block that was held when the log began.
