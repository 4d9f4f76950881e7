# ops-forget-misses-logs-that-were-never-lost

## How it showed

An independent test of the logs found two ways to make every later `keel forget` fail with "events are on none of the other disks". A server joined another cluster with its folder. Or the log was ended, and all its hours were taken from every node. Both came with [the notes of known logs](ops-forget-calls-an-ended-log-safe.md), and were never released.

## Cause

The notes named no cluster, so the server told its new one of all the old one's logs.

Hours before the oldest that any disk had are excused, but there was no oldest. Nor did a node with no hour list the other disks, so nothing showed that the forgotten node's was empty too.

## Fix

The file's name has a hash of `cluster.name` and of the key's fingerprint. The name alone would not do, since it has a default. While a key is rotated there is a file for each.

A node with no hour lists its peers too. It leaves out its notes from before a listing that was empty.

At first any empty listing excused every note, if the disks were still empty. An independent test of the fix began and ended a log after the listing, and emptied a disk. `keel forget` then called the last copy of 101 events safe.

## Test

`marks_outlast_a_rotation_of_the_key_but_not_a_move_to_another_cluster`, `a_node_with_no_hour_left_still_lists_the_other_disks`, `a_known_log_is_not_missed_if_no_node_had_any_hour_left` and `a_listing_from_before_the_log_began_excuses_nothing`.

## Cost

A node with an empty log asks its peers for their listings as often as any other. The notes are lost if all nodes stop and return with only a new key. The file of an old key stays behind.

## Left open

Nodes of one zone do not list each other's disks, so the forgotten node's neighbours still expect the old logs. If the current hour is taken away and a new log begins within it, the old log is still missed. That looks just like a log that was lost.
