# cluster-heartbeats-grow-with-slight-loss

## How it showed
Once the fixes for paths and for the ping test were merged, `what_a_node_sends_and_a_crash_writes_does_not_grow_with_the_cluster` failed. A node sent 2,136 heartbeats a second among 60, and 1,420 among 20. Before those fixes it was 1,981 and 1,432.

## Cause
Every change of a path's grade was sent at once to all close peers, and each answered. On a network with a little loss, some path among many is always going from sound to lossy or back. The fixes had added more questions and answers on top of those.

## Fix
A change between sound and lossy waits for the next beat. The node at the path's other end is told at that beat, whoever's turn it is. Any worse grade is still news at once.

## Test
That one, unchanged, in `keel-sim`. The figures are now 1,864 and 1,351.

## Cost
A detour round a loss of 1 to 4%, or round a path that is merely slow, begins up to one heartbeat later.

## A test that was replaced
The fix shifts every simulated history, and `on_noisy_machines_adaptive_timers_fail_over_less_than_the_floor_would_and_in_time` then failed. It asked for under half as many false failovers with adaptive timers as with fixed ones, in one run of each: it had 2 and 5, and then 2 and 4.
So few events cannot show a ratio. Over seeds 0 to 5 they were 6 and 24 before the fix, and 5 and 27 after, and seed 4, with 1 and 1, would have failed the old test before the fix too.
It now asks for the same ratio of the sums over those seeds, and holds the faults of all six to 300 ms, where it held those of one.
