# known-flapping-path

## How it showed
A busy path that was dead for 30 ms in every 100 stayed sound for ever, and lost 30%.

## Cause
So that one burst should raise no alarm, a report counted for two datagrams at most, either way. Each clean report of a busy path took off as much as a burst had added.

## Fix
A second CUSUM test in `paths/meter.rs` adds up the same loss as time: in reports' worth of datagrams, at the path's usual rate. A clean report takes off only the allowed share, however busy the path is.
One burst counts for four reports at most and the alarm is at ten, so it takes three bursts. The two reports after a stall of the receiver are left out, since a frozen machine's network card drops in bursts too.

## Test
`a_path_that_keeps_dying_for_moments_is_bad_however_busy_it_is` is the first case. It was an expected failure, and now passes. `outages_are_graded_by_their_share_of_the_time` has 0.6%, 2% and 7.5%.
Both were seen to fail without the fix. `what_a_frozen_machine_drops_is_no_outage_of_a_busy_path` guards against the false alarm.

## Cost
Three outages of 70 ms within a few seconds now cost a detour on a busy path, as they did on a quiet one.

## Independent check
A single path is gone round. A node all of whose paths flap has no detour, and was kept: see [node-whose-port-flaps-is-kept](node-whose-port-flaps-is-kept.md).
