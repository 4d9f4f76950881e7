# Many sleepers shut live full-cone ports

**Mended.**

- **Found by** an independent test at the system's limits.
- **What was seen.** After one kill, shards of a million flows dropped up to three in four callers of ports whose subscribers were sending, until a timeout later.
- **Cause.** To see whether a port's flows had all timed out, the shard listed every due alarm. With over 65,536 it took every port to be shut. A tenth of all sleepers' alarms are due at any time.
- **Fix.** [0511](../0511-no-packet-searches-a-table.md). A port's own flows are in a list, so its verdict depends on no other's.
- **Test.** `overdue::a_live_port_lets_callers_in_however_many_other_records_wait_for_their_turn`.
- **Cost.** Each copy links a flow that shares a port as it opens, and unlinks it as it ends.
