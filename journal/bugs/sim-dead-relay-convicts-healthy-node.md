# sim-dead-relay-convicts-healthy-node

This is also where the new form of rejections is described, for [sim-ping-test-blames-silence](sim-ping-test-blames-silence.md),
[cluster-mended-node-stays-shut-out](cluster-mended-node-stays-shut-out.md) and [sim-shut-out-on-a-lossy-network](sim-shut-out-on-a-lossy-network.md).

## How it showed
A relay was killed while its neighbours were pinging a healthy node through it. They gave up the healthy node, which was then alone and could not take over from the relay.
The shards that those two shared stopped for 4 s. This was seed 53270008407.

## Cause
One failed ping test set a flag that only a better grade could clear. The test could not tell the suspect's paths from anything else on the way, nothing was ever tested again, and nobody asked what the flag cost.

## Fix
`keel-cluster/src/paths/rejections.rs` now works out each rejection afresh at every tick, from three conditions.

| It stands only if | How that is known |
|---|---|
| The paths were at fault | Each heartbeat says for how long its sender's workers have kept up. A failed test counts once the suspect, and every relay that it used, has answered a heartbeat sent after the test and vouched for all of it. The pings name their relays both ways, and those are pinged too, so a relay's own dead paths convict nobody else |
| They still are | A rejected peer whose way is not dead is pinged every 2.5 s. A clean test readmits it, and each relapse doubles the tests that it takes. A better grade still ends a rejection, so none lasts longer than it did |
| The cluster is better off | The only node that can lead some shard is not rejected while its way carries anything (`control/suspects.rs`) |

A timer for silence, such as two overdue heartbeats, was not used. It guesses, and a lost heartbeat would then stop the test on the very networks that need it.

## Test
In `keel-sim`, `faults::bad_path::silent_relay`. Both were seen to fail without the fix.
- `a_relay_that_crashes_during_a_ping_test_is_replaced_in_time` is the directed test of the seed's cause. It took 4,080 to 4,122 ms.
- `a_relay_whose_own_paths_die_during_a_ping_test_is_the_only_node_given_up`. The suspect was given up in 16 runs of 16.

The first case says `mended`: the kill stopped flows for 208 ms, and nobody gave up the suspect.

**Changed test.** With this change the simulator's seed 332 drew a run whose audit came 17 ms into a planned copy. The new backup had every record and had yet to derive its count of flows from them,
which it does before it calls itself complete. `check_counts` in `bulk/audit.rs` took that for a wrong count. It now waits for a copy that says it is filling, and then holds it to the same count. Any other copy fails at once, as before.

## Cost
- A rejection waits for one round trip of heartbeats. In a cluster of over nine nodes that can be up to a beat more.
- A test pings up to five nodes, not three. A rejected peer whose way is not dead costs each worker 0.5 s of pings in every 2.5 s.
- A node whose fault comes and goes is back after 0.6, 3 and 4 s, where it was 4, 8 and 16 s, so it gets two more chances to relapse before it is held out for as long as before.
- Heartbeats have one more field, of up to 3 bytes, and pings have another layout. `FORMAT` is 11.

## Independent check
The first case says `mended` on the merged code: 216 ms, and nobody gave up the suspect. `keel-sim --bad-path` still catches `bad-path-everywhere` (seed 83) and `bad-path-unproved` (seed 3).

**Flapping costs a few more failovers, and then no more.** One of four nodes had a fault of its outbound paths again and again for 120 s. The table counts how often it lost all its shards, and for how long in all some peer used it during a fault.
The control is the same code with no readmission by pings.

| Loss | Lasts, then mended for | Faults | Control | Now |
|---|---|---|---|---|
| All | 0.4 s, 1 s | 86 | 1, 160 ms | 1, 320 ms |
| All | 0.4 s, 2.5 s | 42 | 1, 160 ms | 2, 240 ms |
| All | 0.4 s, 5 s | 23 | 2, 340 ms | 3, 420 ms |
| All | 0.4 s, 10 s | 12 | 3, 500 ms | 3, 590 ms |
| All | 0.4 s, 20 s | 6 | 4, 940 ms | 4, 940 ms |
| Half | 1 s, 2.5 s | 35 | 1, 320 ms | 1, 1,040 ms |
| Half | 1 s, 5 s | 20 | 1, 810 ms | 2, 1,250 ms |
| Half | 3 s, 5 s | 15 | 1, 600 ms | 2, 850 ms |
| Half | 1 s, 10 s | 11 | 3, 1,150 ms | 3, 1,140 ms |

The last four rows were 2.5 to 3.6 s until [relapse-into-loss-goes-unseen](relapse-into-loss-goes-unseen.md) was mended. The check also found [lag-hides-dead-paths](lag-hides-dead-paths.md).

**False failovers are no more common.** This is `keel-sim --detection --nodes 6 --noisy --seconds 300 --faults 5`, with timeouts of 25 to 150 ms and seeds 0 to 2. It compares the programs before and after all of these fixes and their neighbours, but
without the check's own, which left seed 0 as it was. The times are the median and the worst of 15, in milliseconds. They follow the timeout of the moment, and so few cannot show a small change.

| | False failovers | Crash | Deaf node | Cut |
|---|---|---|---|---|
| Before | 4, 2, 2 | 92, 155 | 109, 160 | 90, 175 |
| After | 2, 2, 3 | 139, 163 | 96, 158 | 109, 204 |

Without `--noisy`, where the timeout stays at 25 ms, eight crashes took 17 to 27 ms before and 20 to 27 after, and cuts 31 to 38 and 33 to 40.

**The changed `check_counts` is as strict**, by reading. The old one was wrong about a copy that is filling, which promises no count. That is now held to the same count when it is complete, or when the patience ends, and any other copy at once.
