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

## Left open

A log that ended under an earlier release has no note: `open_bug_an_ended_log_that_an_earlier_release_wrote_is_missed`. To make those, each node would have to read its whole log once after the upgrade. Nor has any third node heard of the events of the last second or two before a blackout.
