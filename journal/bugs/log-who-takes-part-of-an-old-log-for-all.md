# log-who-takes-part-of-an-old-log-for-all

## How it showed

An independent test of [an earlier fix](disk-who-says-a-moved-subscriber-had-no-port.md) found it. From a log of 0.2.0 without its last shards, `keel who --subscriber` left out a block, or said `nobody`. A whole one gave `gap` with the configuration of a larger cluster.

## Cause

Those logs do not say how many shards there were. The number was guessed from the cluster that asked, which need not be the one that wrote them, and a `held` needed no number at all.

## Fix

`held` and `nobody` need evidence of the number, and `census.rs` has all the kinds. A running cluster or a configuration counts only if it has the log's own shards and addresses.

That alone would take `held` from every whole archive that is searched with no configuration, which 0.2.0 promised. The wrong guess was that the files cannot tell. A subscriber's first address is a hash of the size of the whole pool, so with shards missing it is at the predicted address only by chance. Up to 64 events of each file are compared, and 32 bits of agreement are demanded.
That took the subscribers for independent, and the test refuted it: with 20 neighbours, 285 of 288 shards passed for all. The hash is linear, so pools of nearly one size agree on evenly spaced subscribers. So no pool of up to 16,384 more addresses may explain them too. An IPv6 subscriber's place within its shard does not depend on the pool's size, so it is no evidence.
To compare shards in place of addresses was considered, but gives no evidence when one shard is left.

## Test

`part_of_an_old_log_has_a_gap_whatever_shards_the_cluster_that_asks_has`, which has both of the earlier expected failures, `a_whole_old_log_of_a_few_subscribers_has_no_gap_whichever_cluster_asks`, and `subscribers_addresses_tell_a_whole_cluster_from_each_run_of_its_first_shards`.

## Cost

A whole old log with too few subscribers, or a pool that had grown, now gives `gap` where it gave `held`, until the configuration of its time is given. Its blocks are still listed. A search by subscriber parses 64 more lines of each file. The answer to `ShardCounts` has changed, in format 15.

## Left open

If a later cluster has exactly the first shards of an earlier one, address for address, what is left of the earlier log passes for its own. Subscribers that are away from home cannot refute that, since pins and exclusions move them too.

The needless `calendar` for an address that moved between two running clusters was looked at again. To let a log in which the block is free give way to one in which it is held would mend it. But the files are the same as those of a cluster that followed another after a clock was set back, and there `held` would be wrong. It takes a name of the cluster in the checkpoints, which no stored log has.
