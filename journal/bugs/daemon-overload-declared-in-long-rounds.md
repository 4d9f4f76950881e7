# daemon-overload-declared-in-long-rounds

## How it showed

The fix of [daemon-flood-by-way-of-a-sibling](daemon-flood-by-way-of-a-sibling.md) made a worker that kept up count as overloaded. On the clock of `floods` in `keel-worker`:

- Nine tenths busy, with rounds of 5 ms, it dropped 336,237 of one subscriber's 385,000 packets in a second.
- A burst of 60 ms of hand-offs, on top of a load of four fifths, started an overload and cost 7,608 packets.
- After a real surge the overload never ended, because each cut of a heavy subscriber prolonged it.

## Cause

Over 2,048 hand-offs in a round were a backlog, however short their wait. A worker whose rounds are long, by `node.round_us` or by what each round costs, has so many in every round.
A backlog's length was also only the age of its oldest packet, which for a burst starts at nothing and grows while the burst is worked off.

## Fix

They are a backlog only if they have also waited for 10 ms, or half the hold (`keel-worker/src/round.rs`). An overloaded worker's rounds grow past that, and those of one that keeps up do not.
Such a backlog is at least as long as the round that it made.

## Test

These, in `floods`, were seen to fail without the fix:
- `a_worker_that_keeps_up_in_long_rounds_is_not_overloaded`
- `a_burst_of_hand_offs_is_no_overload`
- `a_heavy_subscriber_is_let_go_after_a_surge_even_if_rounds_are_long`

## Cost

Under a flood of hand-offs the others may wait 10 ms before each cut, where it was the time of 2,048 packets. The tests of floods pass unchanged. Nothing is added for each packet, and no format changed.

A worker whose rounds last over 10 ms with no rest still counts as overloaded. So does, for shedding, one that has been behind with its peers for 200 ms, even if that backlog drains:
a burst of 100 ms on a load of four fifths lost 11,500 packets so, and one of 80 ms lost none. That rule is older, and [the runbook](../../docs/operate/runbook.md) counts such drops as `shed`.

Both have since been mended: [daemon-sheds-what-it-could-carry](daemon-sheds-what-it-could-carry.md).
