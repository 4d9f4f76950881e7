# Checks that were weak

An independent check made these changes. The machine's host took up to 30% of its CPU time meanwhile.

## Dense faults
The simulator runs the real detector, so most of its time goes in waiting for timeouts. It needed some 400,000 seeds for the bug that `a495100` mended. `keel-sim`'s `tests/storm` runs the real engine and steward with opinions drawn at random, and a fault every 5 to 150 ms.
Every table has a place in a tree of versions, and released packets must lie on one path through it. At every step, no single crash may be able to lose a shard. In half the runs the map is held still during a recovery, whose sources then come and go.

- With `a495100` undone it fails 4 of the 120 such seeds that `make test` runs (`variants/broken/storm-source-keeps-its-place.edit`). Dense faults alone found nothing in 300 seeds: it takes a kept copy that is starved of batches, and sources that are offered in the worst order.
- It has zones, lost routers and changes of the policy, for rules 17 and 18. It has no NAT, so it does not see which policy opens a flow. Its store has one history, so it assumes rule 16.
- Its share of `make test` is fixed seeds, and took 9 s on four shared CPUs. `make storm` runs more.
- Fresh seeds found nothing: 2,000 of each kind before kept copies were starved, and 1,000 of each kind since.

## Tests on the timers that ship
Twelve lab tests had fixed timers of 40 ms, and now have the defaults. `pauses` and the tests of load run with the fixed ones too.

At the defaults a stall of 15 ms is a failure. So a thread on each CPU measures the machine's stalls, and a test that fails says whether a node or a router was missed during one.
A draft ran such a test again, up to four times. That was taken out in review: on a busy host some CPU is nearly always late, so it came to running a test until it passed.

Timers that adapt would hide a load that made heartbeats late. So the tests of load also fail if a node's proposal shows over 30 ms of lateness, which is what the fixed timers allowed, beyond the machine's own stalls.
All passed once on the defaults, but for `even_loss_among_twelve_nodes_causes_no_failover`, which is ignored and was not run.

## A takeover in 300 ms
`takeover_time` kills the node that leads etcd, and times 36 UDP flows. It takes off every moment in which some CPU was late, so it is exact only on a quiet machine. While the host took much of the CPU that was over 80% of the time,
and a planted takeover of 1,089 ms passed. It prints both figures. Real outages were 130 to 227 ms.

## Parking in the simulator
Mixed and bulk traffic are now parked too, in two setups of three. Their judges hold a parked packet to every promise when its headers pass the gate, and compare what leaves with that. An ICMP error about one may quote only its headers.
617 of the fixed seeds were run, among them nearly all that have mixed traffic, and broke nothing.

An independent check read the changed judges, and found them as strict for a packet that is not parked, and as strict as that of plain traffic for one that is. The judge of bulk traffic does not notice
a parked packet that never leaves, as it does not notice a lost hand-off: most of its tries go straight to the owner. That of mixed traffic does ask that it leaves.

## The model
See [what is not searched to the end](0006-model-check.md#what-is-not-searched-to-the-end).

## The planted bugs
An independent check planted all 156 bugs of `variants/broken` in `78f0c9d`. **155 were caught, and one was missed.** The machine was too busy to build the node again for each, so not all went through `scripts/break-rules`.

| How | Bugs | Caught |
|---|---|---|
| By the script, in the simulator | 75 | All: one at seed 1,550, and the rest within 200 seeds |
| By the script, with a named test | 47 | All but `timers-gap-is-lateness` |
| `rule-15-clear`, in the simulator | 1 | At seed 19,778. The script's search from seed 0 had found nothing in 11 minutes of CPU, and was stopped. A search from 19,000 found that |
| The 21 with a lab test, and 12 with a test in `keel`. They were put in one build, each behind a switch | 33 | All. Each test passed with the switches off, and failed with its own on |

The seeds that the simulator named hold with no bug planted.

- **`timers-gap-is-lateness`** needs two nodes to stop being partners for a few beats, and the simulator's two histories of 48 nodes no longer show it. It now names `a_peer_that_was_no_partner_for_some_beats_is_told_of_the_gap`, in `keel-cluster`,
  which stages that, and was seen to fail with the bug. The old test stays.
- **`rule-15-clear`** is rare in the simulator, so a change that shifts the histories may make the script miss it. With the node's invariants left in, `readmission` in `keel-cluster` fails at once.

## Excuses that could hide a failure
**Void runs.** `scripts/run-apart` called every run void that it had interrupted. One that had just failed, and had yet to say so, was run again. Now a run is void only if its error is the interruption itself, or it has none. `test_run_apart.py` plants the other case.
To learn what that costs, each of 339 lab tests was interrupted after 1.5 to 6 s. 61 had ended, 261 were void, and 17 failed with an error that hid the signal, mostly as JSON that was not there. Those errors now say how their command ended.

**Stalls.** A stall of 10 ms excused any suspicion or lost BFD session in the next 150 ms. But a node that runs again sends at once, so the stall must now reach to within two beats of it, 20 ms. `takeover_time` took off all stalls since the test began, and now no more than fit into the outage. `a_stall_excuses_only_what_it_can_have_caused` plants both.
A stall on any of the test's four CPUs still counts, since it is not known where the silent thread was.
