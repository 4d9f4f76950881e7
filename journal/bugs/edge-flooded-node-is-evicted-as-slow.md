# A flood in one shard evicts one healthy node after another

**Mended.**

**Found by** an independent test of overload. With 700,000 packets a second in one shard, its owner stood aside within two seconds as too slow, and so did the next.

**Cause.** A failing worker's packets a second were compared with its peers' packets in a second of work. The peers' were mostly hand-offs, which are cheap. So the greater the flood, the slower its owner seemed.

**Fix.** A worker is slow only if it also had a CPU for under two thirds of the time in which it had work. [The design](../0500-what-a-flood-cannot-move.md) has the other measures.

**Test.** `the_owner_of_a_flooded_shard_stays_however_cheap_its_peers_hand_offs_are`, which failed before.

**Cost.** One system call with each report, every 20 ms. A worker that has its CPU, and is slow because that CPU's clock is throttled, no longer stands aside.
