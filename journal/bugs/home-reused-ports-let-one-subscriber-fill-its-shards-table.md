# Reused ports let one subscriber fill its shard's table

**Open.**

**Found by** an independent test of the latest fixes. A subscriber that reuses the ports of its closed connections takes records without limit, and its neighbours' flows are refused.

**How it shows.** No fault. A subscriber with one block of 64 ports opens and cleanly closes connections, one at a time, to many servers' ports for some seconds, in a shard of 2,000 records. Then a neighbour in its shard opens 500 flows.

- Expected: The first has about 64 records, and all the neighbour's flows open.
- Got: It has one for each connection of the last minute, up to the table's reserve, and the neighbour is refused with `drop_table_full`.

**Cause**, by reading. `keep_time_wait` (keel-functions/src/middlebox/reclaim.rs) adds a record for each reused port, which no quota counts.

**Test.** `home-reused-ports-let-one-subscriber-fill-its-shards-table`, which is expected to fail, in `open-bugs/cases`.
