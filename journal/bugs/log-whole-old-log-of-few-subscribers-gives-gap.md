# log-whole-old-log-of-few-subscribers-gives-gap

## How it showed

An independent test of the logs asked by subscriber about whole logs of 0.2.0, for which 0.2.0 said `held`. The answer was `gap` if they had only a few IPv4 subscribers, if the pool had grown, or through nodes of 0.2.0.

## Cause

[An earlier fix](log-who-takes-part-of-an-old-log-for-all.md) demanded proof of the number of shards, and looked for it only in the events and the configuration.

## Fix

The disks are evidence too. Each node keeps another's second copies, so a search that leaves out a node finds some shard only once. If every shard is found twice, and the subscribers' addresses do not speak against it, the log counts as whole. For that the pool may have grown.

## Test

`a_whole_old_archive_has_no_gap_through_old_nodes`, `a_whole_old_archive_of_one_subscriber_needs_no_configuration` and `an_old_log_that_has_lost_both_copies_of_its_last_shards_has_a_gap_if_its_subscribers_show_that`.
`a_whole_old_log_has_no_gap_for_the_further_shards_of_a_later_cluster` is back with its one subscriber, and `only_the_shards_of_the_cluster_of_that_time_are_needed` again has no configuration. Their logs are now on two disks, with the subscriber at its own address, as real ones are.

## Cost

A log that has lost both copies of just its last shards passes for whole more easily: if it has no IPv4 subscribers, or a few that fit by chance, or is read through nodes of 0.2.0. So it does if the nodes that are left kept only each other's copies, and had just the first shards. The answer is then that of 0.2.0, and is wrong only for a subscriber that had changed shard.

## What cannot be mended

`part_of_an_old_archive`. The first two of four shards of a /30 are, byte for byte, the whole log of two shards of a /31 in which the subscriber is pinned. So no rule can give `gap` for the one and `nobody` for the other.

## What a test of the fix found

In two equal zones the nodes pair up, so the folders of one pair passed for the whole log if it had only DS-Lite subscribers. 4 of 16 that had changed shard got a wrong `nobody`.
The fix is undone for logs without IPv4 subscribers: `a_log_without_ipv4_subscribers_does_not_pass_for_whole`. Such an archive needs its cluster's configuration again.
