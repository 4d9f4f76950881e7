# packets-turning-the-flow-log-on-locks-its-subscribers-out

## How it showed

An independent test of packets found it. One change turned on the log and `log_flows`. The class's new flows were refused until the old blocks were logged.

## Cause

The switch keeps the backlog half full, and logged flows were refused from half on, whatever filled it.

## Fix

A shard counts the events of flows by themselves, and their half goes by that count. A lower mark for the switch would have let busy flows keep it from ever ending.

## Test

`events_of_blocks_refuse_no_logged_flow_until_the_backlog_is_full`. The test of the halves now lets one more flow in, since a block's event no longer counts.

## Cost

None.
