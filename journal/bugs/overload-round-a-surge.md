# What is left round a surge

**Fixed**, by a rewrite. Before that, the simplest change of the mechanism was tried for two expected failures, on the clock of `floods`. Each mended its own and broke five other tests, so neither was kept.

| Bug | Attempt | What it broke |
|---|---|---|
| [An eightfold surge](../0133-an-alarm-when-a-ring-fills.md#what-is-left) costs live flows packets | Always hold new flows to twice their usual rate, with no alarm | Any rise of a load that can be carried is refused. A worker that went from idle to 40% let in 2,104 of 8,266 flows |
| [A heavy subscriber stays cut](daemon-heavy-subscriber-cut-in-every-round.md#what-is-left) | Let no cut in a round that kept up put off the trial, which would delete `Growth` | A real flood gets trials too, and the other subscribers then wait 44 to 66 ms |

**Refusals after a surge** now have `open_bug_no_flow_is_refused_in_the_third_second_after_a_surge`. First tries go from 200% of the worker's best back to 70%:

| Second after the surge | 3 | 4 | 5 | 6 |
|---|---:|---:|---:|---:|
| First tries refused, % | 30 | 6 | 0 | 0 |
| Flows opened, for 14,467 first tries | 20,011 | 20,074 | 15,793 | 14,466 |
| Carried, % of its best | 94 | 96 | 91 | 78 |

So while it refuses, the worker is full with those who try again. To favour first tries would only refuse others, and nothing was tried for this one.

## Fix
All three fell with [the new control of overload](../0260-overload-by-one-signal.md), and their tests no longer expect a failure.
