# disk-slow-syncs-confirm-nothing-and-lock-out-subscribers

## How it showed

An independent test of the logs found it. With 100 shards on a node and 40 ms for a sync, no event was confirmed, and every new subscriber was refused.

## Cause

A batch had a file for each shard, which were synced in turn, and a peer had three seconds for all of them. A batch that failed came again whole.

## Fix

A batch has at most 16 files, which are written side by side, and is confirmed by itself. A disk that hangs is skipped for the other batches of that gathering, or each would wait for it. To have the peer report progress would have needed a new message, and would have left the latency as it was.

## Test

`a_slow_disk_is_given_no_more_files_at_once_than_it_can_sync_in_time`, in `disk_tests.rs`.

## Cost

A second short-lived thread for each write of a file, and a request for each 16 files.
