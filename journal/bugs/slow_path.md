# slow_path

## How it showed
One path between two nodes took 300 ms and lost nothing. Keel went round it for 4 s and then returned to it for good, and the shards that the two shared stopped.

## Cause
Paths were judged by loss alone. The gap at the start looked like a dead path. After that the probes came steadily, however late, and counted as clean.

## Fix
`keel-cluster/src/paths/delay.rs`. A probe carries its sender's clock, and the receiver takes the kernel's time of arrival. Each heartbeat and its echo bound the offset between the two clocks, and the
estimate moves only when it leaves those bounds. So it follows drift, but not a queue that holds up heartbeats too. A path whose last four probes took over a quarter of the hold is graded as a lossy one is,
and over two fifths as a dead one is. Detours, the ping test and the hold-down then work as for loss, and `keel status` gives the delay.

A slow node must not pass for a slow path. The wait for the worker is left out, a sender that is running late does not stamp its probes, the report that follows a stall of the receiver is not used,
and there is no verdict until a heartbeat has been there and back since the first late probe.

A path that holds up only some datagrams is found without clocks: one that comes three reports after a later one counts as lost.

A round trip between the workers was the other way. It would blame both directions, and say nothing while the way back is dead.

## Test
`bad_path::tests::slow` in `keel-sim`, whose network can now hold datagrams up. The four tests that have a slow path were seen to fail without the fix. The other two guard against false alarms: on a network that is slow everywhere,
and among nodes that stall, are overloaded or whose clocks stop. The first case has 200 of 200 flows working.

A lab of four nodes on four busy CPUs was offered many times what it could carry for 45 s, and for half of that time two nodes were paused in turn for 20 to 250 ms. No path was graded bad.

## Cost
A probe has 20 bytes and not 2 or 10, and `FORMAT` is 11. One more comparison for each datagram, and none for each packet. A node whose paths all take over 80 ms is now given up, though
it might have carried packets up to 100 ms. A delay of under two heartbeats is never noticed, which matters only if `cluster.hold_ms` is under 50.

## Independent check
Clocks that run 2% fast and slow made no path look slow among 4 nodes or 60, where an echo can be older than the limit (`clocks_that_drift_make_no_path_slow`).
A hold that an unnoticed delay could use up is now refused: it must be four heartbeats, or 200 ms (`a_hold_that_an_unnoticed_delay_could_use_up_is_refused`). So that defect is left only for heartbeats of over 50 ms, and its expected failure has those figures now.
A second check took that refusal out, and its test failed.

## Since
See [hold-of-four-heartbeats](hold-of-four-heartbeats.md) and [stale-after-a-slow-path](stale-after-a-slow-path.md).
