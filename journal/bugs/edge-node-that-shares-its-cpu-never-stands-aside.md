# A node that shares its CPU never stands aside

**Mended.** It was in no release.

**Found by** an independent test of [the fix for floods](edge-flooded-node-is-evicted-as-slow.md). Beside one busy process, a loaded node shed 12 to 47% of its packets for good.

**Cause.** A worker counted as starved below half of a CPU, and a fair scheduler leaves it just that.

**Fix.** The bound is two thirds, as for the packets that it gets through.

**Test.** `a_node_goes_if_one_busy_process_takes_half_of_its_cpu`.

**Cost.** A flood can again evict a node whose kernel takes over a third of the worker's CPU to receive it.
