# packets-flow-events-take-the-tables-reserve

## How it showed

An independent test of packets found it. Two greedy subscribers filled a table down to its reserve, and the collector was down. One subscriber's waiting events then took the reserve, and newcomers were refused.

## Cause

The table has room for the backlog beside `flows.max`, but the reserve counted that room as free for flows.

## Fix

The reserve leaves the backlog's unused room out. Subscribers within their assured share may still use it, so a cluster that ran beyond `flows.max` refuses no newcomer after its upgrade.

## Test

`a_greedy_subscriber_does_not_get_the_backlogs_room`. The simulator's judge had the same mistake, and now goes by `flows.max` too.

## Cost

A few instructions for each new flow. With a log, heavy subscribers are limited from `flows.max` on, as they are without one.

## What a second test found

An independent test of this fix saw that the simulator's judge of the reserve read the NAT's own count of events, so a wrong count would have excused itself. It now counts the records.
