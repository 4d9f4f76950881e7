# lossy-path-found-dead-late

## How it showed
[sim-held-down-path-dies-unnoticed](sim-held-down-path-dies-unnoticed.md) left it open. With 5% loss on every path, a node whose paths died kept its shards for 400 to 510 ms.

## Cause
Every path that lost over 4% needed 16 misses to count as dead, which is the number for a path that loses half.

## Fix
A path needs as many misses as its recent loss makes a chance of 2 in 100,000, from 4 to 16. These are the times until the node had no shard, in milliseconds, over 12 seeds:

| Loss on every path | Before | After |
|---|---|---|
| 2% | 151 to 177 | 151 to 177 |
| 5% | 396 to 512 | 153 to 180 |
| 8% | 385 to 461 | 172 to 220 |
| 13% | 419 to 460 | 203 to 256 |

**What is left.** With more loss it still passes 300 ms: see [dead-path-kept-under-loss](dead-path-kept-under-loss.md), whose expected failure stands.

## Test
`shut_out::hidden::a_node_whose_lossy_paths_die_is_given_up_in_time` in `keel-sim`, and `the_less_a_path_that_is_down_loses_the_sooner_it_is_found_dead` in `keel-cluster`. Both were seen to fail without the fix.

## Cost
By that chance a lossy path passes for dead about once in a quarter of an hour, and more often just after its loss has risen. That alone gives up no node.
With 2, 6, 12, 20 and 40% loss on every path of four nodes, four runs of 40 s each had no failover, and nor had four of 10 s with ten nodes at 6%.
