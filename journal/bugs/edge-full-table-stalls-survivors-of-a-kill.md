# With full tables, one kill stalls the survivors for a whole timeout

**Mended.**

- **Found by** an independent test at the system's limits.
- **What was seen.** After one node died while the tables were full, live flows lost a tenth of their packets or more until a timeout later, in outages of a second.
- **Cause.** No sleeper can give way until its port has rested. Meanwhile each search for one read every sleeper of the shard, within one packet, four times a second. Once a part had been sorted, each sleeper that came or went also cost that part's length.
- **Fix.** [0511](../0511-no-packet-searches-a-table.md). Sleepers are linked by subscriber. Those that are of no use are declined until a port of theirs has rested, and what is still read has one budget for the worker.
- **Test.** `bounded::a_full_shard_finds_at_once_that_no_sleeper_has_room_to_give_and_later_that_some_have`, for a full table, pool and list of subscribers, in one shard and in a hundred.
- **Cost.** 4 bytes a slot. See 0511.
