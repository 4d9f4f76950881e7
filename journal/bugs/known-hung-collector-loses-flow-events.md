# known-hung-collector-loses-flow-events

**Mended**, with what this leaves open: the events of flows are now [on two disks](../0185-flows-on-two-disks.md), and a dead collector refuses no flow.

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

## Left open

Two things were looked at again.

**A dead collector refuses logged flows.** A flow that has emitted must have its event somewhere, and an outage has no bound. So the event is dropped, or the flow refused, or the event goes to a disk. The first loses data, and the last breaks the released manual's word that destinations are on no node's disk. Within that word no fix exists. To use more than half of the backlog would only put the refusal off, and take the room of blocks.
If the word were given up, the arrears would need a faster carrier: the courier syncs 256 events at a time, through the heartbeats' thread, and flows have about a hundred times the events of blocks.
Nor would a disk end the refusal. A server's 200,000 flows a second, at 96 bytes and with a second copy, are 138 GB an hour, on the disks that the log of blocks needs. So it would take a bound, at which flows are refused as they are now, or else everybody would be refused blocks.
`log.backlog` is that bound, and the manual says how to size it for an outage. The expected failure stays: `log-dead-collector-refuses-logged-flows`.

**Unread events go with their node.** To keep them in their shard until they are surely read is not possible: no acknowledgement shows a read, so each node's last 300,000 would stay for good, and fill the flows' half of the backlog. [A copy in a peer's memory](log-unread-flows-go-with-their-node.md) has since mended it.
