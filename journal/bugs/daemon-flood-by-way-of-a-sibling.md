# daemon-flood-by-way-of-a-sibling

## How it showed

One subscriber flooded a flow, and the router's hash gave it to the worker that did not run the shard. No share was enforced, and the other subscribers lost a fifth of their packets.
A flood that another node handed off did the same.

## Cause

Three things kept a worker from seeing that handed-off packets had overloaded it.

- Only four full reads in a row were a backlog. One read takes all that the siblings have queued, or 32 trains of up to a thousand packets from peers. So the rounds grew instead.
- The load was judged only between rounds, which by then took up to 200 ms.
- With short trains from peers, the worker shed every hand-off after 100 ms. That cleared the backlog just before it would have counted as standing, again and again.

## Fix

All of it is in the round (`keel-worker/src/round.rs`), so it is the same for siblings, peers and relays.

- Over 2,048 handed-off packets in a round are a backlog, unless the worker rested before it. An overloaded worker holds them to their shares in that same round.
- Five such cuts within 200 ms prolong the overload. A flood that is being dropped leaves most rounds short, and it would otherwise lapse and have to be found again.
- A round reads no further from its peers once it has had 4,096.
- Hand-offs are shed only after the overload has been judged, or after 200 ms. Shares are tried first, and the rest is spared if they remove a quarter and the input is not yet 20 ms late, or if they remove seven eighths.

## Test

`floods` in `keel-worker` floods a worker at 1.2 to 2.2 times what it can process, on a clock that only work moves. Three tests were seen to fail without the fix:

| Test | Of the others' 150,000 packets, lost before |
|---|---|
| `a_flood_by_way_of_a_sibling_costs_only_its_subscriber` | 29,350 |
| `a_flood_that_another_node_hands_off_in_long_trains_costs_only_its_subscriber` | 32,400 |
| `a_flood_that_another_node_hands_off_in_short_trains_costs_only_its_subscriber` | 1,249 |

They now lose only the few that share a hash with the flood. `a_heavy_subscriber_loses_nothing_while_the_worker_keeps_up` passes with and without the fix, and guards against false alarms.

The first case gave no verdict: on a very busy machine its control, a flood from the wire, lost over the 5% that it allows, with the fix and without. Both of its halves were therefore run regardless.

| The others' loss, and median wait | From the wire | By way of the sibling |
|---|---|---|
| Before | 9.3%, 14 ms | 18.3%, 134 ms |
| After, two runs | 11.1%, 20 ms; 9.2%, 19 ms | 5.9%, 22 ms; 2.7%, 18 ms |

It has yet to be run on a quiet machine.

## Cost

A few additions for each read and round, and none for each packet. It was not counted. No format changed.

A worker that takes over 2,048 hand-offs in every round for 100 ms, with no rest and no gain, now refuses new flows. Before, it carried on with rounds of milliseconds. The peak rate was not measured again.

The first 100 ms of a flood still delay everyone, and a flood that is more than the worker can even read still costs everyone, as on the wire.

## Independent check

Long rounds, bursts, the end of a surge and large packets were tried on the clock of `floods`. All four broke it, and are fixed:
[daemon-overload-declared-in-long-rounds](daemon-overload-declared-in-long-rounds.md) and [daemon-flood-of-large-packets-by-way-of-a-sibling](daemon-flood-of-large-packets-by-way-of-a-sibling.md).

The first case again gave no verdict, on a machine with a load of 125: its control lost 6.9%. By way of the sibling the others lost 0.0, 1.0 and 2.5% before those two fixes, and 13.4, 0.0, 9.6 and 0.0% after.
Each run that lost any also dropped packets as stale, so the worker had been kept off its CPU. It has still to be run on a quiet machine.
