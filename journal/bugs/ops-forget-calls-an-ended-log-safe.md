# ops-forget-calls-an-ended-log-safe

**Mended in part.** `keel forget --folder` now compares every line (`an_ended_log_that_an_earlier_release_wrote_is_salvaged_into_two_zones`). Without it, the command says to keep the disk, and can succeed though some events are only there.

## How it showed

[An earlier fix](ops-forget-calls-a-lost-first-hour-safe.md) left it open. A blackout ends a log, one of its two disks comes back empty, and the node with the other is forgotten. `keel forget` succeeded if the other nodes had restarted since, or if the next log's files had the same names.

An independent test of the operator's procedures found the same with a disk that came back 15 s old: 600 of 3,501 blocks were then on no remaining disk.

## Cause

Only those two disks knew that the log had ever been. What other nodes remembered was in their memory, and was only the files' names.

## Fix

Each node notes the last number of each log that it writes: `known_logs.rs`. It exchanges all its notes with three peers when it has news, at most once a second and at least every ten, and syncs them to `NODE/known-logs`. `keel forget` expects each noted event, by the rule that it has for checkpoints.

To keep the files' names on disk would have mended only the first case. etcd was not used, since a blackout is just when it may be founded anew.

## Test

`an_ended_log_that_shares_its_only_hour_with_the_next_is_missed` and `an_ended_log_is_missed_though_every_node_has_restarted`, which were the expected failures, and the lab's `forget_misses_a_log_that_a_blackout_ended_if_its_other_disk_is_empty`.

## Cost

On each node, three short connections and one small sync each second while blocks come and go, and 40 bytes for each log. A new request, in format 15. An ended log that is lost for good now fails the command until `keep_days` excuses it, as any other hole does.

## An emptied disk

A log that ended under an earlier release has no note, and flows and accounts have no numbers. So the command now also fails if [the chronicle](../0630-a-chronicle-beside-the-log.md) shows that another disk was emptied after the forgotten node last compared its files. A node warns until it has made that comparison and told the others, so one that is stopped after the warning has ended is not held to it.
The test is `a_disk_that_is_emptied_is_held_against_a_node_until_that_has_compared_with_it_and_said_so`. The command then fails even if the two disks shared nothing.

## Left open

No other node has heard of the events of the last second or two before a blackout: `open_bug_events_that_only_the_forgotten_disk_got_before_a_blackout_are_missed`. Nor is a disk noticed that has lost only some files, of those that have no note or no numbers.
The other disks look the same whether or not such events exist. The only rule that would catch them is to fail whenever other nodes have restarted since this one stopped, and so after every blackout and upgrade, for good if its disk is dead.
