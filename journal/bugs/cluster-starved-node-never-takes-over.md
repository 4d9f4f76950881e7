# cluster-starved-node-never-takes-over

## How it showed

A node that was frozen for 80 ms in every 180 never took over from a partner that had been killed.

## Cause

Each stall gave every peer a whole timeout afresh, and the node never ran for so long in one piece.

## Fix

A stall that soon follows another gives a fresh timeout only to peers that have answered in between. To the rest it excuses its own length. A partner that most of the others have lost too is excused only for the timeout's floor.
A node that keeps stalling asks for answers as it wakes, since it may act only on answers that have come since its last stall.

A search for timers that a stall restarts found two more, which now work in the same way:
- **BFD.** Each stall restarted the detection timer, so a starved node went on sending to a dead router (`Session::excuse_stall`).
- **The warning of a slow worker.** Each stall restarted the round's length (`Watchdog`).

`Freshness` distrusts input for only 5 ms after a stall, and overload's timers do not restart on one.

## Test

`starved` in `keel-cluster`, whose three tests take over within 300 ms at every phase of three rhythms, on a node that never runs for a whole beat, and over a broken link; and `stalls_that_keep_coming_do_not_hide_a_dead_router` in `keel-packet`.
All were seen to fail with the fix switched off. `watchdog::tests::stalls_neither_hide_a_slow_round_nor_make_one` in `keel-worker` is for the warning, and fails on the old watchdog.
The first case says mended: flows stopped for 0.4 s, as it counts in whole tenths and with the node's own stalls.

## Cost

One more exchange of heartbeats with its close peers at each stall of a series. After a single stall, only a partner that most others have lost is suspected sooner than before.
Two seeds of `keel-sim --detection --nodes 6 --noisy` had one false failover, against two without the fix, which is too few to compare.

## Independent check

The code was read against these claims, and its tests in `keel-cluster` and the first case were run again: mended, at 0.4 s. An earlier run, beside two other labs on an overloaded machine, failed its control.
No new rhythm of stalls was tried, and false failovers were not measured again.
