# disk-one-bad-disk-fills-the-good-ones-with-repeats

## How it showed

An independent test of the logs found it. With the owner's disk broken and no second one to be had, its events were appended to a good disk every 8 s.

## Cause

The sink remembered what its own disk already had, and not what a peer's had. Any batch that succeeded also made it forget all.

## Fix

It remembers that for each disk, until the event is confirmed or has not been reported for two minutes.

## Test

`the_only_disk_that_works_gets_each_event_once`, in `disk_tests.rs`.

## Cost

Memory for each waiting event, while fewer than two disks work.
