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

None is enough by itself. They were then [tried together](#both-together).

**It is not mended.** `keel status` now warns of such a round trip before any failure, and [the promise](../../docs/reference/guarantees.md#7-takeover) names it.
Each heartbeat gives the least transit of the receiver's probes. The two transits add up to the round trip whatever the clocks say, and leave out the wait for a worker, so overload raises no warning. That costs up to 11 bytes in a heartbeat.
The tests are `a_round_trip_that_is_too_long_for_the_timeout_is_warned_of` in `keel`, and `the_round_trip_is_measured_whatever_the_clocks_say` in `keel-sim`.

### Both together
Each cell has the longest gap of 48 seeds, in milliseconds, and how many of them were over 300.

| The log is sent again after | No kill | Ceiling of 150 ms | 100 ms | 60 ms |
|---|---|---|---|---|
| Two round trips, as it is | 390, 1 | 580, 24 | 425, 15 | 395, 6 |
| One and a quarter | 290, 0 | 415, 19 | 450, 8 | 325, 3 |
| One | 180, 0 | 355, 17 | 360, 5 | 260, 0 |
| A half | 130, 0 | 340, 8 | 370, 1 | 240, 0 |
| A quarter | 105, 0 | 335, 5 | 290, 0 | 235, 0 |

So together they do meet 300 ms: with one round trip and a ceiling of 60 ms, or a quarter and 100. These are the false failovers.

| | 150 ms | 100 ms | 60 ms |
|---|---|---|---|
| `--detection --noisy --nodes 6 --seconds 600`, five seeds | 27 | 29 | 27 |
| The same with `--nodes 48 --seconds 70`, one seed | 3 | 4 | 2 |
| This network, with no stall and no kill, in 16 runs of 60 s | 0 | 0 | 1 |

The first two show no cost, but their counts are small. With a ceiling of 60 ms no longer stall can be ridden out, and this network's loss alone made a failover.

**It was taken out**, above all for the shorter wait. With one round trip, three tests of `long_paths` in `keel-state` failed. Two found copies slower than their bounds. In the third, copies that share a thin link *never ended*, where now they only make packets stale.
That would trade a shard's second copy for time, on a network that `keel status` warns of.
