# 0033: A ping test before an eviction

## Problem
In [0024](0024-the-health-of-paths.md) a node gave up a peer on the strength of its paths' grades. An independent check ran
fresh seeds on `f2f5b20`, and these failed. Changed code draws other faults from the same seed, so each has a directed test
in `keel-sim/src/faults/bad_path/tests.rs`, which fails on that commit.

| `keel-sim` with | What happened | Directed test |
|---|---|---|
| seed 3882839981 | Large datagrams were lost for 70 ms. The paths were graded dead as the fault ended, and the grade was held down. After its 60 ms of patience the node was evicted, while the next faults were already coming | `no_node_is_given_up_for_a_fault_that_has_ended` |
| `--bad-path`, 3872840442 | Every path lost 36%. Runs of losses had two paths graded dead while another was only lossy, and a node was evicted | `even_loss_on_every_path_evicts_nobody` |
| 3872856254 | With 2% loss everywhere, a node whose workers reached nobody was kept. The one other path had been graded down by chance, so there was no peer to compare it with | `a_dead_node_is_given_up_although_the_other_paths_are_held_down` |
| 3872845045 | With 2% loss everywhere, one leg of a working detour lost four full-size probes in a row by chance. It was held down as dead, and a node was evicted | `a_detour_that_is_held_down_but_works_is_better_than_a_failover` |
| `--nodes 24`, 4100000004 | A path had a probe only every 60 to 120 ms, and it takes four missed probes to find it dead | `a_dead_port_is_worked_round_as_soon_among_24_nodes` |

A grade is made for choosing detours, where a mistake costs one hop. It is quick to fall, is held down for seconds, and is
made at its own time on each path. `Routes::review` had three timers to make up for that, and they did not.

## Options

| Way | Why not, or why |
|---|---|
| Make grades slower and surer | Detours would be slower too, and a grade would still outlive its fault. Not built |
| Compare the receivers' counts over one stretch of time | The counts of the outbound paths come in heartbeats, each up to 30 ms old, so a fault of the whole network would still end on one path before another. It also says nothing of a detour as a whole. Not built |
| **Ping the suspect and two witnesses at the same moments, as SWIM does** | Built. One worker sends and counts, so there is one clock and no delay. It tests the very way that the log takes |

0024 turned pings down because they cannot tell a stalled peer from a dead path. So the grades still supply the cause, and a
node says in its heartbeats when a worker lags. Without that, `a_stalled_worker_does_not_fail_the_ping_test` fails.

The test is sequential. The suspect's *excess* is its lost pings, less four times the better witness's, and it fails at 48. If every path
loses alike and at random, the excess is a random walk that drifts down. Lundberg's inequality bounds the chance that it ever reaches 48:
under 10⁻¹³ for a suspect that is pinged directly, and about 10⁻⁶ for one with a relay each way. Those figures are worked out, not measured.
Real loss comes in bursts, which is why the pings to the three peers are interleaved and spread over at least 60 ms.

Four smaller changes go with it:
- **The best detour is taken, however poor**, if it is better than the direct path. The ping test says whether it will do.
- **A path is graded dead only while it is.** Once a probe comes again it is held down as merely down. Full-size probes alone need five misses, not four,
  and a path that is down already needs 16. At 30% loss it would otherwise die every few seconds, and be left for a worse detour.
- **A worker probes 32 paths at a time**, not 8. That is at most 3,200 datagrams a second, and changes nothing up to nine equal nodes.
- **A peer that is out of contact gets its hand-offs from any node that is in contact with it.** Before, three dead paths among four nodes could leave
  no single relay, and packets took the dead path for good.

`Routes::review` lost its timers, but the code as a whole grew, by the 200 lines of `keel-worker/src/pings.rs`.

## What we got wrong
- **The node at fault won the quarrel.** Its peers reject it some tens of milliseconds apart. Until most have, each rejection looks like one
  broken link, which the lower number wins. So it evicted its only complete backup, and was then cut off with the shard (1 seed in 1,000). The node that rejects now wins.
- **Starting a test again whenever the relay changed** took up to 350 ms with 24 nodes, since each relay in turn gave the suspect up. Only a better grade restarts it now.
- **A rejection lasted until there was a clean detour.** With 2% loss everywhere there is none, and a mended node stayed out for 40 s. Any better way now ends it.
- **We first took seed 3872845045 for a leg that was graded down.** Our directed test and 15,000 fresh seeds passed. A trace of that very seed on the old
  code showed that the leg was graded *dead*, which would still have caused the eviction.
- **Pings alone let the node at fault reject a healthy one** (1 seed in 5,000). It could not reach port 7401 anywhere, so a peer with two workers answered and a peer
  with one did not. A witness must now also be graded better than the suspect. Grades can thus prevent an eviction, but never cause one.

## A node that joins
`keel-sim --bad-path` excused a joining node for packets that it lost before its workers had read of their detours. The check was right and the
node was wrong: it offered itself to the routers on the strength of a message that a stalled worker might not have read. Workers now report the
detours that they use, and the node is not ready until they all have the current ones. The excuse is gone, and a node that has once been ready is never excused again.

## Measured
All seeds are fresh, and begin at 2515092743. The code was that of `0ff030b`, on top of `afd4b87`.

| Run | Failed |
|---|---|
| `keel-sim --bad-path`, 25,000 seeds | 0 |
| The same with `--nodes 12`, and with `--nodes 24`, 500 seeds each | 0 and 0 |
| An idle lab of twelve nodes that loses 30% on every path for 10 s, ten times ([how](../docs/dev/paths.md#the-ping-test)) | 0 |
| `keel-sim`, 25,000 seeds | 7 |

Those seven are not explained here. Seeds 2515093195 and 2515112786 lost a flow, and 2515113231 released a packet early, all under overlapping faults.
No suspicion, right or wrong, may cause that, so the cause must lie elsewhere. Seeds 2515097550, 2515101650, 2515105650 and 2515106050 did not
recover with bulk traffic, after leaps of the clocks.

`make count` gives 2,896 instructions for the average packet, both before and after.
