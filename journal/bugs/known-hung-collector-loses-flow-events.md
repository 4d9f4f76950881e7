# known-hung-collector-loses-flow-events

## How it showed

An independent test of the logs found it. A collector hung for 14 s and was killed. 100 of 100 flows were in no log. The manual admitted it.

## Cause

The sink of flows let an event go once the collector's kernel had acknowledged it, and kept nothing to send again.

## Fix

It uses the queue that blocks have, `Unstored`, and goes on connecting for those events after `log_flows` is turned off. The queue is only in memory, since destinations are promised to be on no node's disk. So a collector that dies with unread events of a node that has stopped meanwhile still loses them.

## Test

`a_collector_that_dies_without_reading_a_flow_is_sent_it_again`, in `flows.rs`.

## Cost

Up to 60 MB on a node that logs flows, and up to 300,000 repeats after each end of a connection.
