# state-returning-zone-let-go

## How it showed
An independent check of [state-zone-without-routers](state-zone-without-routers.md) found it by reading, and reproduced it on real `Control`s. A zone stalled and came back. Unless its kept copies had caught up
by the moment that it was in contact, they were all let go 1 ms later. Its shards then stayed in one zone for the time of new copies, made two at a time, where the missed log would have done.

## Cause
`Steward::cover` leaves a kept copy 100 ms to catch up. Meanwhile `walk` saw a node that the shard should have, and began a planned move, whose first step is to let the kept copies go.
The fix's own test looked only during the stall and 400 ms after it, and copies take no time there.

## Fix
`walk` lets no copy go while one is in reach that `cover` will take.

## Test
`exposure::a_zone_that_returns_is_not_robbed_of_its_copies_while_they_catch_up`, in `keel-cluster`. It was seen to fail without the fix.

## Cost
A planned move of such a shard waits up to 100 ms.

## Independent check
No way round was found by reading. `keel-sim`'s `storm`, with zones, lost routers and two and three copies, broke nothing in 6,000 fresh runs; see [the weak checks](../weak-checks.md). It requires two zones once the faults end, but excuses a kept copy that is let go for a planned move, so only the unit test holds this fix itself.
