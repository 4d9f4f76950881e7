# A table of `keel init`'s reached its reserve after one outage

**Mended.**

**Found by** working out [the room for the time that faults give back](../0470-room-for-the-time-that-faults-give-back.md).

**How it showed.** One outage at the peak made a table 96% full. That is within its reserve, so heavy subscribers were refused for a UDP timeout.

**Cause.** `keel init` left room for the time that an outage gives, but counted the reserve as room.

**Fix.** It adds the reserves of the shards that it chooses. To leave credited records out of the reserve's count was weighed: heavy subscribers would then take the room that is kept for the others.

**Test.** `and_for_its_reserve_beside_that`, in `keel-cgnat/src/commands/init/demand.rs`.

**Cost.** Up to 9% more memory with shards of under 65,536 records, 3% in the manual's example, and none from about 200,000 records a shard. A running cluster keeps its `flows.max`.
