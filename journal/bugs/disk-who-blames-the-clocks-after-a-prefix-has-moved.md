# disk-who-blames-the-clocks-after-a-prefix-has-moved

## How it showed

An independent test of the logs moved a prefix to other shards. `keel who --subscriber` then gave the gap `calendar` for 38 of 40 subscribers, with every clock sound.

## Cause

The logs of the old shard and of the new were joined. Both ran at that time, which looks like a time that was logged twice.

## Fix

Each shard's log is judged by itself: see [disk-who-says-a-moved-subscriber-had-no-port](disk-who-says-a-moved-subscriber-had-no-port.md).

An address that moved between two running clusters still gives `calendar` in a joint archive. The old cluster's checkpoints go on listing a released address, so the files look just like those of one cluster that followed another after a clock was set back. Each archive alone answers.

## Test

The same tests.

## Cost

None of its own.
