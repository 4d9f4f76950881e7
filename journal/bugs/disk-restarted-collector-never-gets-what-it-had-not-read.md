# disk-restarted-collector-never-gets-what-it-had-not-read

## How it showed

An independent test of the logs found it. A collector hung for 14 s, and called `shutdown` as it was restarted, as syslog-ng does. 300 of 300 blocks never arrived.

## Cause

A FIN was taken as proof that all had been read, since `close` resets a connection that has unread bytes. But `shutdown` sends a FIN however much is unread.

## Fix

The distinction is deleted: every end of a connection makes the last 300,000 events owed. To wait for a reset behind the FIN would not do, since a collector may read and discard, or hold the socket open.

## Test

`a_collector_that_dies_without_reading_what_it_acknowledged_is_sent_it_again`, in `collector.rs`.

## Cost

A collector that is stopped cleanly, or closes idle connections, gets up to 300,000 repeats from each node.
