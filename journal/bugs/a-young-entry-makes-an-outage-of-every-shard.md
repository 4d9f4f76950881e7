# A young entry makes an outage of every shard

**Mended.**

- **Found by** [the last checks on labs](../0430-the-last-checks-on-labs.md#a-one-way-partition-just-after-a-failover).
- **How it showed.** A one-way partition began 0.75 s after a failover. Idle flows of all the shards of one owner let their far ends in for another timeout, though their packets had gone on arriving.
- **Cause.** The far side may not know an entry that is so young, and the node answered for all its shards at once.
- **Fix.** It tells its workers which shards those are, and only they have an outage.
- **Test.** `fault_records::a_young_entry_in_a_one_way_partition_is_an_outage_of_its_own_shard_only`.
- **Cost.** None.
