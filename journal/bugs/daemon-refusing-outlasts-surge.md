# daemon-refusing-outlasts-surge

## How it showed

In two runs of [0045](../0045-refusing-new-flows.md), 7 and 10% of new flows were still refused long after a surge, at a load that had been carried before it.

## Cause

Only a standing backlog starts an overload, but rounds of over 500 µs were enough to keep it going. A worker whose usual load makes such rounds therefore refused for ever.

## Fix

After 2 s in which no backlog has stood and no subscriber has been cut to its share, the worker stops refusing. It starts again if a backlog then grows for 10 ms, and otherwise the overload is over (`keel-worker/src/overload.rs`).

## Test

`refusing_ends_with_a_surge_even_if_the_usual_load_makes_long_rounds` and `while_a_surge_lasts_an_attempt_to_stop_refusing_is_short`, in `keel-worker`, were seen to fail without the fix. `surge.toml` was not run again.

## Cost

While a surge lasts, a queue builds for about 10 ms in every 2 s, and the new flows of that moment are let in. If it takes over 200 ms to begin, the overload has to be found afresh, which takes 100 ms of backlog. No format changed.

## Independent check

It still outlasted a surge where rounds were long and one subscriber was heavy. That is fixed: [daemon-overload-declared-in-long-rounds](daemon-overload-declared-in-long-rounds.md).
