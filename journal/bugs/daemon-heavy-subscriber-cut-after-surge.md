# daemon-heavy-subscriber-cut-after-surge

## How it showed
[daemon-sheds-what-it-could-carry](daemon-sheds-what-it-could-carry.md) left it open. After a surge, a worker whose usual rounds last over 10 ms went on cutting a subscriber that sent most of its load, and on refusing new flows.

## Cause
Each cut shortened the rounds. They grew back past 10 ms, which brought the next cut, and every cut put off the trial of going without.

## Fix
**In part.** A round takes a fixed time, and a part of the time in which its input gathered. `Growth` fits that line to the rounds between cuts, twice a second. If it fits well, and says that a round of 50 ms would be followed by a shorter one,
cuts no longer put off the trial. A cut in a round that did not keep up always does. So a real flood still gets no trial.

## Test
`a_heavy_subscriber_is_let_go_after_a_surge_even_if_rounds_last_over_10_ms`, in `keel-worker`, was the expected failure. `a_slight_flood_in_long_rounds_is_not_taken_to_be_over` holds the other side.

256 settings were run on that clock: four ways of arrival, rounds that cost 0.02 to 9 ms when empty, and loads of 0.46 to 3.6 times what the worker can carry. With steady input and a cost of up to 2 ms, every load that can be carried was let go, and no flood was.

## Cost
A few multiplications for each round in overload, and nothing for each packet. One flood, of 1.02 times what can be carried and in lumps 20 ms apart, was given a trial, and the others waited 62 ms where it had been 29.

## What is left
The line cannot be found if a cut leaves room for only a round or two before the next, or if input comes in lumps. Some loads were still cut with a cost of 3 ms or more, and with 2 ms if lumps were 7 ms or more apart.
[A later fix](daemon-heavy-subscriber-cut-in-every-round.md) mends some of those. A trial now and then whatever the cuts would end those too. It was not built: in a flood of four times what can be carried,
rounds would go from 16 to 64 and 256 ms, and every trial would cost the others packets.

## Independent check
By reading only. Sums that are empty or flat fit no line, and so put the trial off as before. Sums that are left from an earlier overload can mislead only one judgement, and the next comes well before a trial. Nothing was found.
