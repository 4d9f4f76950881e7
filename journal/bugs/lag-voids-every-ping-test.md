# lag-voids-every-ping-test

## How it showed
[lag-hides-dead-paths](lag-hides-dead-paths.md) left it open. A worker stalled for 45 ms in every 70. Its node was given up in 400 to 660 ms if its paths were dead, and never if they lost 30%.

## Cause
Any lag during a ping test threw the whole test away, and no test began while a node lagged. A dead way was excused for 250 ms, however short the stalls.

## Fix
A test now goes on through a lag, and each cause of a missing answer is excused for its own length.

- A worker that lags answers late, and in order. So a ping that is missing *between two answers* was lost, by the path or by a full socket or network card. Each answer says how long ago a worker on its way last stalled or overflowed.
  The pings that were missed before that are excused. The rest need no word from anyone (`Failure::is_sure`).
- The pings since the newest answer may only be late. They count if all on the way kept up, as before; or if the way is still dead after the suspect's workers have read what came in the 30 ms after it was found dead.
  That takes the place of the 250 ms. A heartbeat says how far the workers have read.
- A window of the test is as much longer as it had pings that could not be judged, up to four times.

A fault that was found by reading is mended with it. At the end of a quiet window a negative excess is raised to nothing. If a witness was late just then, its answers afterwards raised the excess fourfold, and could fail a suspect that
had lost nothing. The excess now rises by no more than the suspect's own loss (`a_witness_that_is_late_as_a_window_ends_fails_no_suspect`).

These are the times until the node had no shard, in milliseconds, over 16 seeds. About half of the nodes have a second worker, which does not stall.

| Fault | Took |
|---|---|
| Dead from the node | 184 to 287 |
| Dead to the node | 144 to 367 |
| Large datagrams lost, either way | 166 to 427 |
| 30% lost, either way | 378 to 1,257 |
| 10% lost | 1,150 to 3,986 |

**What is left.** A node with one such worker can still take over 300 ms. In the two such runs that were traced, 254 and 340 ms went on finding the path dead, since a worker that does not run neither sends nor misses probes. That has an expected failure.
A node whose socket overflows without a pause is kept if its paths only lose: a datagram that the socket drops and one that the path drops leave the same gap.

## Test
`a_node_whose_paths_are_dead_is_given_up_in_time_although_it_lags` and `a_node_whose_paths_lose_much_is_given_up_although_it_lags`, in `keel-sim`, were the expected failures and now pass unchanged.
`a_node_that_lags_is_not_given_up_for_a_fault_that_has_ended` and the new `no_node_is_given_up_for_what_a_lagging_worker_loses` guard against false failovers.
The second was seen to fail when nothing is excused, and the test of the late witness without its limit.

These fresh seeds were run, and none failed. The 5,000 and 500 that are wanted of the last two would take about five and three hours of a CPU, and have not been run.

| `keel-sim` with | Before this change | After |
|---|---|---|
| no options | | 1,360 |
| `--bad-path` | | 1,240 |
| `--lasting-cuts` | | 1,800 |
| `--nodes 12 --bad-path` | 170 | 220 |
| `--nodes 24 --bad-path` | 36 | 48 |

## Cost
A ping has 14 more bytes in place of padding, and a heartbeat up to 3 more. `FORMAT` is 12. A suspect is now pinged while it is overloaded too, 800 times a second in each test.
A node whose paths stay dead for 30 ms after they were found so, and are mended just as its worker stalls, can be given up. That used to take a stall of 300 ms.

## Independent check

By reading only, and nothing was found. A test that goes on while it fails cannot grow for long: a sure failure ends in a rejection, and a peer that is spared is not pinged.

## Probes that are found lost together
A path was dead for large datagrams once five *reports* had each missed a probe. Around a stall, one report finds several lost: the sender's come in quick succession, or the receiver reads them all at once. They counted as one.
They now count as two, if a small probe that was sent after them has come. So a verdict still takes five lost probes, and three reports. They count as no more, since a frozen machine's network card may have lost any number.

These are the times until the node had no shard, in milliseconds, over 300 seeds. A worker stalls for 45 ms in every 70.

| Large datagrams are lost | Before | Over 300 | After | Over 300 |
|---|---|---|---|---|
| From the node | 166 to 427 | 99 | 166 to 305 | 3 |
| To the node | 146 to 441 | 123 | 146 to 367 | 6 |

`a_node_whose_mtu_is_too_small_is_given_up_in_time_although_it_lags` was the expected failure, and passes unchanged. `large_probes_that_are_found_lost_together_count_as_several`, in `keel-cluster`, was seen to fail without the fix.
With 2, 10 and 30% loss on every path and such a worker, twelve runs of 30 s each had no failover. Nor had twelve of 40 s each with 50, 70 and 85% and no stall. Fresh seeds held: 400 from 910000 with `--bad-path`, and 48 from 930000 with `--nodes 12` as well.

**Cost.** One probe that a frozen machine or a full socket has lost may count against a path, beyond the one that did. That alone gives up no node.

**That moves the limit and does not remove it.** An extra probe from a worker that wakes late was tried too, changed next to nothing (2 and 7 over 300 ms), and was taken out. With stalls of 125 ms in every 150 it takes up to 607 ms, which is the expected failure now.
Some limit must stay: a worker that has not run since its MTU fell has sent just what one with a sound port has, and the second must be kept until it counts as hung.

### Independent check of that
In the simulator all four nodes, or one worker of each, stalled for 5 to 100 ms at a time, with some 15 ms between stalls. Every path lost 0, 2, 10 or 30% of all datagrams, or of the large ones. There were 480 runs of 15 s, with the change and without.

- **No peer was rejected for its paths in either.** The stalls themselves made 110 failovers with it and 112 without, and just as many in both with a loss of up to 10%.
- A path that only loses passes for dead more often: 312 times and not 89 at 30%, once and not never at 10%, and never at 2% or less. The ping test absorbed all of them.

The expected failure that it mended passes unchanged, and its tests are on the simulator's clock.
