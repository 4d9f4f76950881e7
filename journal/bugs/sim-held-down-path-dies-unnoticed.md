# sim-held-down-path-dies-unnoticed

## How it showed
It was found while rejections were changed. A node's paths died, were mended, and died again once it had shards. The second takeover took 386 to 454 ms in the simulator. docs/network.md had an exception for it.

## Cause
A path that is down needs 16 misses to count as dead, not 4, since at 30% loss it would otherwise pass for dead every few seconds. That went for a path that was only held down too, and lost nothing.

## Fix
A path that has carried 16 full-size probes without losing anything is found dead as soon as a sound one is. A gap counts as loss only once it has lasted for two reports.

That left a path that is still losing over 4% when it dies: see [lossy-path-found-dead-late](lossy-path-found-dead-late.md).

## Test
`shut_out::a_node_whose_paths_die_again_just_after_its_return_is_given_up_in_time`, in `keel-sim`. It was seen to fail without the fix.

## Cost
A lossy path passes for dead a little more often: it needs a clean run, and then four misses in a row. That alone gives up no node.

## Independent check
Its test passes on the merged code. What it left open was reproduced, and is mended up to a loss of 13%. No existing test was changed.
