# awaited-copy-takes-a-bad-path

## How it showed
`keel-sim --bad-path --nodes 3 --copies 3` failed: an owner sent a probe or a batch in each timeout to a node that had been replaced because no path to it worked.

## Cause
The owner keeps feeding a copy that it awaits (rule 18), and knew of detours, but not that a node has no way at all.

## Fix
The control thread tells the workers which peers are out of contact and have an unfit last leg (`Routes::unreachable`). A kept copy there is sent nothing, and its log is retained as before.
Backups and recoveries are still sent to, since packets wait for those and a poor way is better than none. A stalled node's paths are not graded down, so it catches up as soon as it wakes.

## Test
`the_log_for_an_awaited_copy_takes_no_bad_path` in `keel-sim` is the first case. It was an expected failure, and now passes.

## Cost
Such a copy begins to catch up when it is in contact again, and not as soon as its path is mended. That is up to a hold-down later.

## Independent check
The changed test is the expected failure with the same seeds, and only its name and `should_panic` differ. The fix was not attacked in other ways.
