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
