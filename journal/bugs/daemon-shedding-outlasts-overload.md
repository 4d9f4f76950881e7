# daemon-shedding-outlasts-overload

## How it showed
On a machine that stalled for 12 ms in every 100, a flood of one second made a node drop 6% of a light load for good.

## Cause
Shedding prolonged itself whenever it found late input, and each stall made some.

## Fix
It does so only while the worker is still refusing new flows, which stalls alone do not keep up. So it ends at most 200 ms after that does.

## Test
`overload::tests::shedding_ends_with_the_load_in_spite_of_stalls` in `keel-worker`, seen to fail without the condition. The case says `mended`.

## Cost
None.

## Independent check
By reading, shedding can neither begin nor be prolonged once new flows are admitted again. No new experiment was made. The first case was run again on the merged code, and says `mended`.
