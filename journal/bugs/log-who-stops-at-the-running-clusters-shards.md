# log-who-stops-at-the-running-clusters-shards

## How it showed

An independent test of the operator's procedures followed a cluster of 0.2.0 with 8 shards by one with 5, on the same folders. `keel who --subscriber` said `gap` for 21 of 24 subscribers, though every file was there. 0.2.0 said `held`.

## Cause

Since [every shard is needed](log-who-takes-part-of-an-old-log-for-all.md), the command searched those of the running cluster, and those up to the subscriber's. An old log does not say that there are more.

## Fix

While no log states the number of shards, the next one is searched too, until one has no log of that time. That needs no new request, so nodes of 0.2.0 answer it.

## Test

`an_old_log_is_searched_up_to_the_first_shard_that_has_no_files`.

## Cost

For an old log, one more round of requests for each further shard, and one for the first that is empty.
