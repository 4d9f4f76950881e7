# daemon-hung-worker-on-a-noisy-machine

## How it showed

On a machine that stalled for 25 ms in every 200, a hung worker was never noticed, and most flows stopped.

## Cause

Each stall of the pulse thread began the watchdog's 250 ms afresh.

## Fix

The watchdog adds up the time that the node has run since each worker's last progress. Of a gap between two looks, only what exceeds `Settings::stall` is excused, so a hang is noticed even if every look is late.

## Test

`watchdog::tests::a_stall_excuses_only_its_own_length` in `keel-worker`, which was seen to fail without the fix. The first case says mended: one failover, and 96 of 96 flows work. The two planted bugs in the watchdog were made anew, with the same meaning.

## Cost

None in speed. After one stall a worker has 230 ms to show progress, where it had 250.

## Independent check

The case says mended on the merged code. Both planted bugs were run: `slow-worker-evicted` and `slow-worker-hung-kept` each fail the test that they name, and both tests pass without them. No existing test was changed.
