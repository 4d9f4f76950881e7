# With a log, exact expiry began late in a full table

- **Found by** a reading of [the fix that measures the room for flows](operator-full-table-has-no-warning-with-a-log.md).
- **How it showed.** With `flows.max` used up, flows that had timed out kept their room for the grace and the sweep, up to 350 ms, while new ones were refused.
- **Cause.** `short_of_room` went by seven eighths of the whole table, which has the backlog's room too.
- **Fix.** Expiry also asks the function, which goes by `Occupancy::flow_usage`, as admission does. The derived state cannot say, since it does not follow the policy.
- **Test.** `flow_log::flows_expire_exactly_in_a_table_that_has_room_only_for_the_backlog`.
- **Cost.** A comparison in each shard's turn of expiry.
