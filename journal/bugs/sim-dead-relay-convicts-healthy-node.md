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
