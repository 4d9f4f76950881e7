# A printed file cannot rebuild with a smaller pool

**Open.**

**Found by** an independent test of the latest fixes. A file that `keel policy show` printed can no longer found a cluster with a smaller pool, and the refusal names the wrong remedy.

**How it shows.** No fault. In the file that a cluster with an unchanged pool prints, `nat.pool` is halved.

- Expected: `keel check-config` accepts it, as 0.3.0 does, or says to remove `nat.placement`.
- Got: "`nat.pool` would leave shard 9 with no address; keep 198.18.0.128". With a /20 and 512 shards it says that "`nat.pool` has 256".

**Cause**, by reading. `Plan::placement` in keel-functions/src/plan/steps.rs now always prints `founding_pool`, and without `shards`, so that the refusal in `placed_as`, which names the table, does not apply.

**Test.** `ops-printed-file-cannot-rebuild-with-a-smaller-pool`, which is expected to fail, in `open-bugs/cases`.
