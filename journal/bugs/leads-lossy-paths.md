# Leads: lossy paths

## "A kill costs 450 ms on lossy paths": no fault of a timer or of the protocol was found
The audit that saw it did not record its delays and losses. So it was run in the simulator, before the change of rejections: four nodes, the default timers, and every datagram and heartbeat
lost and delayed alike. Each of 36 flows sent every 5 ms. These are the longest gaps of any flow, in milliseconds, as the median and the worst of 30 seeds. The control has no kill.

| Loss | One way | One in five later by up to | Control | With a kill |
|---|---|---|---|---|
| 0 | 0.1 ms | | 0, 0 | 25, 35 |
| 2% | 0.1 ms | | 10, 15 | 70, 105 |
| 5% | 0.1 ms | | 15, 40 | 95, 140 |
| 2% | 5 ms | 10 ms | 45, 80 | 150, 200 |
| 5% | 5 ms | 10 ms | 75, 120 | 165, 225 |
| 0 | 10 ms | 20 ms | 60, 70 | 230, 300 |
| 5% | 10 ms | 20 ms | 115, 245 | 275, 380 |
| 10% | 10 ms | 20 ms | 175, 340 | 325, 470 |

A kill adds 170 ms at most to the control's median, which is about the failure timeout at its ceiling. The rest is round trips and retransmissions, which stop flows for as long with no kill.
It takes a round trip of 20 ms with as much jitter to go over 300 ms. **On such a network a takeover does take longer than that**, and 450 ms needs 10% loss too.

A kill on lossy paths could also meet a ping test or a rejection, which cost seconds: see [sim-dead-relay-convicts-healthy-node](sim-dead-relay-convicts-healthy-node.md).

`lossy_kill::a_crash_on_slow_and_lossy_paths_stops_no_flow_for_too_long`, in `keel-sim`, holds a kill to 300 ms at 5% loss and 2 ms each way.
The long round trip is an expected failure beside it, at 10% loss, where most seeds show it. At 5% one of eight did. The time goes in round trips and in a timeout that such jitter needs.

### What was tried since
These are the longest gaps in the expected failure's eight seeds, in milliseconds.

| | Least | Most |
|---|---|---|
| As it is | 300 | 410 |
| With no kill | 145 | 245 |
| A ceiling of 100 ms on the failure timeout | 230 | 380 |
| A ceiling of 60 ms | 175 | 395 |
| The log is sent again after one round trip, not two | 245 | 315 |
| After a quarter of one | 250 | 335 |

None is enough by itself, and they were not tried together. A lower ceiling costs false failovers on machines that stall, and a shorter wait sends the log twice on every long path.

**So it is not mended, and it has not been shown that no design could.** `keel status` now warns of such a round trip before any failure, and [the promise](../../docs/guarantees.md#7-takeover) names it.
Each heartbeat gives the least transit of the receiver's probes. The two transits add up to the round trip whatever the clocks say, and leave out the wait for a worker, so overload raises no warning. That costs up to 11 bytes in a heartbeat.
The tests are `a_round_trip_that_is_too_long_for_the_timeout_is_warned_of` in `keel`, and `the_round_trip_is_measured_whatever_the_clocks_say` in `keel-sim`.
