# An address that was excluded from the start is never blackholed

**Open.**

**Found by** an independent test of the latest fixes. An address that was excluded when it joined the pool is announced with that pool, but a flood at it is never blackholed.

**How it shows.** No fault. The founding file has `nat.exclude = ["198.18.0.63"]`, and that address is flooded.

- Expected: Every node announces it.
- Got: None does, and `keel status` has no warning of the flood.

**Cause**, by reading. Such an address has no shard, so `Plan::is_in_pool` is false for it. `check_may_avoid` in keel-functions/src/plan/floods.rs wants that, and its drops are not counted as those of an address of the pool.

**Test.** `api-address-excluded-from-the-start-is-never-blackholed`, which is expected to fail, in `open-bugs/cases`.
