# daemon-shedding-prolonged-by-costly-rounds

## How it showed
The independent check of [daemon-heavy-subscriber-cut-in-every-round](daemon-heavy-subscriber-cut-in-every-round.md) found it. A worker's empty round takes 12 ms, and reading is a third of a packet's cost.
Four seconds after a surge its other subscribers still lost 99% of their packets, at a load that sheds none without a surge.

## Cause
Shedding begins when a backlog stands, but any input that was over 4 ms late prolonged it, for as long as the overload lasted. That supposes that shedding makes rounds short.
Here a round that sheds everything lasts 17 ms, and its oldest input is 22 ms old once read. So the input was always late, and also past the 20 ms within which cuts are given the chance to suffice.
The cuts kept the overload on, and the overload kept the shedding on.

## Fix
One condition, in `Overload::sheds`. Late input does not prolong shedding if the worker has kept up for half a second in which no round was shorter than 5 ms, which it already notes.
Shedding then ends 200 ms after a backlog last stood, and begins again if one stands again. One shorter round ends this, so a worker with ordinary rounds acts as before.

A narrower rule was tried too, which also asked that the last round had cut somebody and kept up. It needed another field, mended the case as well, and saved fewer packets elsewhere. It was not kept.

## Test
`shedding_ends_after_a_surge_even_if_an_empty_round_takes_12_ms_and_reading_is_dear`, in `keel-worker`, was the expected failure, and was seen to fail without the fix. No other test was changed.

Two comparisons were run on that clock, with the fix and without it:
- 210 settings: three ways of arrival, empty rounds of 0.02 to 20 ms, cheap or dear reading, and five loads after a surge. 45 changed, none of them with empty rounds of 0.02 ms. In none did the others lose more.
- 240 random histories of six changing loads, with stalls, holds of 60 to 200 ms, and floods that are partly or wholly spread over all subscribers. The others lost fewer packets in 59, and the same to within 100 in 180.
  In one they lost 418 more, on top of 207,359. Three that changed have empty rounds of 0.02 ms and dear reading, and lost fewer.

The lab's `overload` test passes and `daemon-shedding-outlasts-overload` is still mended, in one run each.

## Cost
Nothing for each packet. A worker with such rounds that still needs to shed now stops, and lets a backlog stand before it begins again. More packets get through, but they wait for longer:
up to 146 ms in those settings, in some of which nearly all were lost before. In 11 of the histories the longest wait rose by over 10 ms, at worst from 94 to 199. The hold bounds it as before.

## What is left
The heavy subscriber itself [may still be cut](daemon-heavy-subscriber-cut-in-every-round.md#what-is-left). A worker that does not keep up even while it sheds, or has a round of under 5 ms now and then, is not helped.
Nor is every costly worker let go: with empty rounds of 20 ms, dear reading and input from a peer, the others still lost 88% after the surge. Ten settings with a peer's trains 0.1 ms apart also lose as before, 43% or more.
Those were not run without a surge. The ten look like true overloads: a round reads at most 12.8 ms of such trains, and theirs would have to be longer.

## Independent check
**Held.** The note that rounds are costly is renewed only by a cut, so it was made to go stale: a surge in rounds of 6 or 12 ms, and then a flood from all subscribers, in rounds of 0.02 to 12 ms.
That was 72 settings, with the fix and without. One carried about 0.1% fewer packets, and all the others that changed carried more. In all of them nothing was lost from 0.7 s after the flood.
The cost in waiting is real, and also where empty rounds have become cheap again but reading is dear: at worst 188 ms, in a setting that carried next to nothing before. In one that carried the same, the longest wait rose from 10 to 63 ms.
