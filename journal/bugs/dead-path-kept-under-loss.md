# dead-path-kept-under-loss

## How it showed
It was a lead, from docs/network.md: with 13% loss on every path, a node whose paths were dead was kept.

## Cause
A suspect failed the ping test only by losing over four times as much as a witness. At 13% each way a witness loses a quarter of its pings, and nobody can lose more than all.

## Fix
The excess is also reckoned by what arrives (`shortfall` in `keel-worker/src/pings.rs`): the answers that a way with twice the witness's legs would bring, less four times those that came. Under even loss that
drifts down, by three for each answer. For a dead way it reaches the limit after about 100 ms at 13%, and 250 ms at 30%. Those times are worked out, not measured.

## Test
`a_node_whose_paths_are_dead_is_given_up_although_all_others_lose_much` in `keel-sim`, at 13, 20 and 30%, was seen to fail without the fix. `even_loss_on_every_path_evicts_nobody` still passes.

## Cost
None while all is well. Under such loss a path is found dead [only after more missed probes](lossy-path-found-dead-late.md), so above 13% this takeover can be later than 300 ms. The test allows a second.

## In time up to 30%
Two limits were far stricter than chance asks. By Lundberg's inequality a shortfall of 48 has a chance of e⁻⁴⁷ under even loss, and 16 still has one in ten million, so it now counts threefold. The suspect must have lost 48 pings all the same.
And a report in which nothing came has missed two probes, so on a lossy path it counts as one and a half misses. These are the times until the node had no shard, in milliseconds, over 12 seeds:

| Loss on every path | Its paths die | They lose large datagrams |
|---|---|---|
| 13% | 146 to 184 | 177 to 239 |
| 20% | 165 to 195 | 202 to 260 |
| 30% | 190 to 241 | 265 to 334 |
| 40% | 271 to 364 | |
| 50% | 496 to 647 | |

`a_dead_node_is_given_up_in_time_although_all_others_lose_much` was the expected failure, and passes unchanged. Sixty runs of 40 s, with 3 to 6 nodes and 5 to 80% loss on every path, had no failover.

**What is left.** Any design has such a limit. A path that is dead, and one that loses a share *p* and has just lost all *n* datagrams of the last 300 ms, have the same history, and the second has the chance *pⁿ*. More probes would move the limit beyond
30%, at a cost on every healthy cluster. It has an expected failure at 50%, and `keel status` warns of any loss over 1%.

## What was tried for 50%
These are the times in the expected failure's twelve seeds, in milliseconds.

| | Least | Most |
|---|---|---|
| As it is | 496 | 647 |
| Four times the pings | 266 | 361 |
| The same, and five small probes at each turn | 154 | 196 |
| The suspect is held to a quarter of the witness's answers, with no allowance for a detour | 286 | 401 |
| The same, and three small probes at each turn | 182 | 245 |

So a design can meet 300 ms at 50%, but only by changing both the probes and the ping test. None was kept:

- Four times the pings are 3,200 full-size datagrams a second to each of up to five peers, in each test. A network that loses half is most likely congested, and they would add to that.
- The stricter test made no failover in 36 runs of 40 s at 50 to 85% loss. But by Lundberg's inequality, even loss of a half would fail it up to twice in a million tests, which is twenty times the bound that is kept now.
- Probes that go back to back were counted as independent misses. They are so in the simulator, and not at a full queue. And every healthy cluster would send them.

Each only moves the limit. With the present rates and chances, 50% cannot be met: sixteen lost probes take over 200 ms, and a detour that brings one answer in sixteen takes 250 pings, or 310 ms, to tell from a dead one.
