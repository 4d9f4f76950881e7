# A flood at an address without a shard is counted by each node alone

**Mended.**

**Found by** an independent test of floods. On four nodes, 2.4 times `pps` at an excluded address drew neither a warning nor a blackhole.

**Cause.** Such packets are dropped where they enter, and each node compared only its own part with the limits.

**Fix.** A node that has its share of such a flood asks the others for theirs. At least one has. `keel pools --top` and the metrics still get each node's own count.

**Test.** `a_flood_that_is_spread_over_the_nodes_counts_whole_and_is_reported_once`.

**Cost.** While that lasts, each such node asks every other once a second.
