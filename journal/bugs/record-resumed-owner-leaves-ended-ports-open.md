# record-resumed-owner-leaves-ended-ports-open

Found by an independent check of recorded traffic. A node was paused, replaced, resumed, and got its shards back. On those, strangers opened flows 3.5 s after a timeout of 8 s.

- **Cause.** On waking it still took itself for the owner, saw an outage, and set each overdue record's alarm a whole timeout ahead. The log that it had missed then gave those records deadlines before their alarms. An owner's own change sets the alarm again, but a backup's does not. `is_live` shut the flow, but a mapping lasts until its flows expire.
- **Fix.** An owner that resigns while it may have spared records has its table bring every alarm back to its deadline, 256 in a turn. To do all at once would stall the worker, and to check at each change would cost every backup on every packet.
- **Test.** `outages::an_owner_that_was_replaced_unawares_…`.
- **Cost.** One background walk over the table, only after an outage, a break or a cut. It was not timed.

## Any other lag in expiry

That kept a mapping open too, as when very many flows ended at once or a new copy was late. A mapping only counts its flows, and can find neither them nor their deadlines.

| Way | Against it |
|---|---|
| Refuse callers while expiry is behind | It shuts every live port as well, which is the worse fault |
| Keep the latest deadline in the mapping | Every packet would write two records |
| Go on sweeping while the log has no room, and count overdue flows by port | It does not help where the sweep itself is behind, and the counts must follow every change |

- **Fix.** A caller has the owner read the alarms that are due, and list their flows by port. The list serves for half a second, and is only a hint: each flow in it is judged afresh, so a stale list shuts no live port. Nothing is written.
- **Test.** `overdue::a_port_whose_flows_wait_to_expire_lets_no_stranger_in`.
- **Cost.** While callers come to a shard's open ports, its overdue records are read and sorted twice a second, in one go. It was not timed.
- **What is left.** An independent reading found that work unbounded, so that with millions of flows due, one packet could have made a worker seem hung. That was not reproduced. A list now reads at most 65,536 records. Flows beyond those kept their port open, which was [mended later](mass-expiry-leaves-ended-ports-open.md).
