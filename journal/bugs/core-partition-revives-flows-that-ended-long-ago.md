# A partition revives flows that ended long ago

**Mended.**

- **Found by** an independent test of faults that overlap.
- **How it showed.** While two nodes were dead, a partition of 2 s among the others let in the far ends of all flows that had ended since their death.
- **Cause.** One suspicion stood for all lost nodes, and a partition was dated from its start.
- **Fix.** The node tells its workers each partition with its own start and end ([0520](../0520-faults-by-their-own-records.md)). A suspicion now only lets flows sleep, and is forgotten when it ends.
- **Tests.** `fault_records::a_partition_has_its_own_start_and_end` and `it_ends_when_its_far_side_leaves_the_routes`, and `outages::a_partition_gives_time_only_from_its_own_start_and_until_its_own_end`.
- **Cost.** None. A partition that heals now takes one walk through the table, and not two.
