# disk-one-bad-file-fails-its-batch

## How it showed

By reading, and then in a unit test. With only two disks in reach, a file that hung or could not be written kept the events of up to 15 other shards unconfirmed.

## Cause

A batch succeeds or fails as a whole.

## Fix

The files of a failed batch are tried one by one, until failures have taken three seconds. To say in the answer which files were stored would change a message of format 14.

## Test

`a_bad_file_holds_up_no_other_while_only_two_disks_are_left`, which was an expected failure.

## Cost

While batches fail at once, there are up to 17 times as many requests. The bad file's disk gets the lines of the batch's other files twice. That was not timed.
