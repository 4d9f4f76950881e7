# log-unread-flows-go-with-their-node

**Mended**, with what this leaves open: the events of flows are now [on two disks](../0185-flows-on-two-disks.md).

## How it showed

[An earlier fix](known-hung-collector-loses-flow-events.md) left it open. A collector hangs, its kernel goes on acknowledging, a node is restarted, and the collector is then killed. That node's flows of that time were in no log.

## Cause

Only the sender's memory had the events that were to be sent again.

## Fix

Each second, a node sends a peer on another server the events that it has written since: `flow_copies.rs`. The peer says which it lacks, so a new or restarted one gets all the last 300,000. It sends them to the collector once that run is out of contact, and they are then copied like its own.

Nothing waits for the copy, so a slow peer refuses no flow. A shard keeps an event for four seconds after it is written, which covers the second. The copy goes by TCP, since the courier shares the heartbeats' thread.

## Test

The lab's `flows_that_a_hung_collector_never_read_outlast_the_node_that_sent_them`, which replaces an expected failure that demanded that the shard keep the event. Also `a_run_that_has_gone_leaves_its_last_flows_once` and `a_run_that_was_only_cut_off_is_copied_anew`.

## Cost

Only on nodes that have logged a flow: a connection each second, 96 bytes on the cluster's network for each event, and up to 29 MB there and on the peer. Up to 300,000 repeats whenever such a node stops. A new request, in format 15. The cost in CPU was not measured.

## Left open

Events that a peer has taken over are on it alone until it can send them: `open_bug_flows_that_were_taken_over_are_copied_before_they_are_sent`. To copy them at once would push that peer's own out of its 300,000.

A rolling restart can do that while the collector hangs. An independent test of the logs stopped nodes 3 s apart, and lost 20 of 40 flows in two runs of three. With 8 s more after each node it lost none.
