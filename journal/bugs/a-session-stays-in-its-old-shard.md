# A subscriber that changes shard leaves its RADIUS session behind

**Found by** radclient on a running cluster, by a reading, and by the test of all settings together.

**Cause.** A deterministic layout or 1:1 NAT can move a subscriber to the shard of its address, and so can a pin. Its session was a record of the old shard, and no record moves between shards.
A repeated Stop of the previous customer then ended the present one's flows, and a Start whose Stop was lost ended none.

Two more things stayed behind, since `--rejudge` told a flow's shard by its external address. An untranslated flow has none of the pool's, and a PCP mapping is no flow. Both were out of use,
but worked again if the subscriber came back before they expired, by which time it could be another customer.

**Fix.** The record is in the shard that the subscriber would have without a fixed address or a pin, whichever shard has its flows. `--rejudge` is told each record's shard, and ends those two as well.
[The design](../0400-a-session-has-one-shard.md) has the other ways.

**Tests.** In the lab, `sessions_outlast_the_moves_that_fixed_addresses_make_and_a_kill` showed all three symptoms with radclient on the programs before the fix.
In `keel-functions`, `a_session_holds_wherever_fixed_addresses_take_its_subscriber` and `a_subscriber_leaves_nothing_in_its_old_shard_for_the_next_customer`.
The test of all settings together no longer keeps its customers by shard, or ends the untranslated flows itself. With the record put in the shard of the flows again, 4 of its first 100 stories with faults fail.
