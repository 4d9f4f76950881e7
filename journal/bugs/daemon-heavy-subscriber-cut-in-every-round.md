# daemon-heavy-subscriber-cut-in-every-round

**Mended.** The expected failure passes since [the new control of overload](../0260-overload-by-one-signal.md), under its name without the prefix.

## How it showed
[daemon-heavy-subscriber-cut-after-surge](daemon-heavy-subscriber-cut-after-surge.md) left it. A worker whose empty round took 9 ms went on cutting its heavy subscriber after a surge, at under two thirds of the load that it could carry.

## Cause
Hand-offs are a backlog once they have waited for 10 ms. There even a round that was cut lasted 10.5 ms, so every round was cut, and no whole one was left to show that they would settle.

## Fix
**The case is mended, and the defect only in part.** If for half a second no round has been shorter than 5 ms, and the worker keeps up and is not shedding, a round is cut only if it would last over 25 ms. That is judged before its packets are processed,
from their number and the pace of the last large round that dropped none, so a flood cannot make it long. The rounds then settle, or grow for long enough to show their line. One shorter round ends this, so other workers act as before.

Two attempts came first, and were taken out:
- Fitting the line through cut rounds too, by their packets. It mended one of 111 failing settings, and not the case, which has no whole round.
- Sparing rounds whenever most were cut. It mended 49, but failed `a_slight_flood_in_long_rounds_is_not_taken_to_be_over`. Where the worker was shedding, the longer rounds cost the other subscribers up to 40% of their packets.

## Test
`a_heavy_subscriber_is_let_go_after_a_surge_even_if_an_empty_round_takes_9_ms`, in `keel-worker`, was the expected failure. `a_flood_in_costly_rounds_costs_only_its_subscriber` holds the other side. No other test was changed.

504 settings were run on that clock before and after: four ways of arrival, empty rounds of 0.02 to 12 ms, loads of 0.45 to 4.3, and reading that is a twentieth or a third of a packet's cost. Of the 232 that can be carried in rounds of 50 ms,
111 were still cut before, and 87 after. None that was let go before is cut now. In none did the others lose more than 30 further packets of their 150,000, which is within the chance of sharing the flooder's hash.

## Cost
A few instructions for each round, and nothing for each packet. In eight of the settings that stay cut the others' longest wait rose by 15 ms or more, from 11 to 22 ms to between 27 and 38.

## What is left
Those 87. They are mostly rounds that would settle at over 25 ms, input in lumps, and workers that began to shed in the surge. `open_bug_a_heavy_subscriber_is_let_go_after_a_surge_even_if_an_empty_round_takes_12_ms` shows the first.
Shedding stays on while input is late, even if the cuts suffice. With empty rounds of 12 ms and dear reading the others go on losing packets to it after the surge, up to two thirds, as they did before this fix. That was mended later: see [daemon-shedding-prolonged-by-costly-rounds](daemon-shedding-prolonged-by-costly-rounds.md).

## Independent check
**The fix held.** The lab's `overload` test passes, and `daemon-shedding-outlasts-overload`, `daemon-flood-by-way-of-a-sibling` and `daemon-io-thread-hides-overload` are still mended, in one run each.

160 random histories of eight changing loads were run with the fix and without it, with stalls, holds of 60 to 200 ms, and empty rounds of 5 to 12 ms. In 159 the others' losses were within 100 packets of each other, and in two of those their longest wait rose by 12 or 13 ms.
In the last the fix let the subscriber go, and it then flooded at nearly four times what the worker can carry. Having cut nobody for 2 s, the worker met that as a new overload, and the others lost 3,702 packets in place of 39. That is the price of letting go.

**The shedding that stays on is worse than is said above.** Where reading is a third of a packet's cost, the others lose 49,400 of their 50,000 packets in the fourth second after the surge. The same load without a surge sheds none.
It has [a fix of its own](daemon-shedding-prolonged-by-costly-rounds.md). With empty rounds of 9 ms nothing was shed by then.
