# log-closed-pipe

## How it showed

`keel apply --yes --rejudge | head -1` stored the rule, and aborted before it ended any flow. `drain`, `undrain`, `forget`, `restore-map`
and `flows kill` aborted too, and so did any command that had an error or a warning for a standard error that was closed.

## Cause

`println!` and `eprintln!` panic when they cannot write, and a panic aborts.

## Fix

The `keel` crate no longer uses them, and Clippy refuses them there. A command that changes something prints with `output::say!`, which goes on
whatever became of the line, so its work and its status do not depend on a reader. Output that was lost for another reason than a closed pipe,
such as a full disk, makes the command fail after its work is done.

Two closed pipes that passed for success went with it. A question that cannot be shown now fails with "nothing was changed", and `keel flows`
fails for a missing shard even if its reader has gone.

## Test

`keel-lab` `apply::commands_finish_their_work_when_nobody_reads_their_output`, and `keel` `a_failure_is_told_by_the_status_when_standard_error_is_closed`.
The first was seen to fail with the old program, which also aborts on the second's command. The first case says `mended`.

## Cost

None.

## Independent check

The first case says `mended`. The lab test was read for races, and none was found. No other way was tried. No existing test was changed.
