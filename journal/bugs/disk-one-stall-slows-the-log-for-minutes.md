# disk-one-stall-slows-the-log-for-minutes

## How it showed

An independent test of [the smaller batches](disk-syncs-in-turn-lock-out-subscribers.md) stalled a disk for 15 s. Where a sync took 120 ms, events were still up to 27 s late 105 s afterwards. At 250 ms new subscribers were refused.

## Cause

Each timeout halved the batch. It grew only after one of under 94 ms, however few files that had, or by one step in two minutes.

## Fix

It doubles whenever twice as many files would take half the time allowed, even one after another.

## Test

`batches_soon_grow_back_after_a_stall_as_far_as_the_disk_keeps_up`.

## Cost

None is known. Where one sync takes over 750 ms, batches still grow only every two minutes.
