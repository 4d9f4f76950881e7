# operator-full-table-has-no-warning-with-a-log

**Mended.** No node of 0.2.0 can join any more, so what was left open for format 14 cannot happen.

## How it showed

An independent test of the operator's tools found three things, each only with a log.

1. With `flows.max = 12000` and `log.backlog = 3000`, none of 240 new flows opened. `keel_table_fullest_ratio` was 0.70, and nothing warned.
2. With 6,000 flows, `keel apply` took `flows.max = 600`.
3. A rollback that turned the log off was refused for lack of room, and warned that `log.backlog` takes a restart.

## Cause

[An earlier fix](packets-flow-events-take-the-tables-reserve.md) made admission go by `flows.max`. The warning, the metrics and `apply` still went by the whole table, which has the backlog's room too.
`apply` also counted the blocks' records, which go with the log. And a policy without a log has no `log.backlog`, so that passed for a node's own setting.

## Fix

`Occupancy::flow_usage` says how much room flows have and use. Admission, the reclaiming of overdue flows and each shard's reported fill call it, and the warning, the metrics and `apply` read that fill.
In format 15 a fill also counts the waiting events and the log's other records. `apply` takes no setting of the running policy for a node's own.

Format 14 keeps its fields. There a fill's capacity is its part of `flows.max` plus the events that wait, so a command of either release warns early rather than late. An owner on 0.2.0 reports its whole table, by which it admits.
Without the two counts, `apply` takes every record for a flow's, and can refuse too much.

0.2.0's sizing put flows and blocks within 85% of `flows.max`, and the reserve begins at 87.5% or later. But a cluster that had outgrown that was quiet up to 106% with the defaults, so the changelog has an upgrade step.

## Test

`growth::the_room_of_a_logs_backlog_is_not_room_for_flows`.

## Cost

Two numbers for each shard in a node's status. The ratio can exceed 1, since subscribers within their assured share may still use the backlog's room.

## Left open

Format 14 is frozen, and has no field from which `apply` could learn how many records go with the log. To assume a number could let it accept a table that the flows do not fit in. So the needless refusal stays until the upgrade is finished: `open_bug_a_logs_records_are_told_from_flows_before_the_upgrade_is_finished`.
