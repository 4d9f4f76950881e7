# log-ipfix-hung-collector

## How it showed
Found by the check of [log-ipfix-slow-collector](log-ipfix-slow-collector.md). A collector's program hung, and was killed. Its kernel had gone on acknowledging, so the events were confirmed, and nobody sent them again.
Where events are few, that is all of them for as long as it hung.

## Cause
An acknowledgement shows that the kernel has the bytes, and not that the program has read them.

## Fix
The end of the connection does show it: a kernel resets one that has unread bytes, and closes any other. Each node keeps the last 300,000 events that it delivered, which is what Linux's largest
default buffer holds. After any end but a close it sends them again (`block_log/replay.rs`), newest first, one message at a time, and only while all else has been acknowledged.

This is less than a confirmation by the program. If the node restarts between the hang and the end of the replay, only the disks have those events. To confirm only after a half-close that the collector answers would
mend that too. It was not tried: it needs a new connection every few seconds, and a collector that does not answer a half-close would stop all new subscribers.

## Test
`block_log::collector::tests::a_collector_that_dies_without_reading_what_it_acknowledged_is_sent_it_again`, on real sockets, which failed without the fix, and `block_log::replay::tests`. There is no case on a lab.

## Cost
Up to about 20 MB on each node. After a reset or a time-out the collector gets up to 300,000 repeats from each node, at up to 8,000 a second. Nothing changes for a packet.

## Independent check
The replay was read for each way in which a connection ends, also in the middle of a replay, and nothing new was found. Its tests pass.
The restart that is described above is **still open**, and no fix was tried. It now has an entry in docs/known-defects.md, and the test `open_bug_what_a_hung_collector_has_not_read_outlasts_a_restart_of_the_node`.
A collector whose receive buffer is over 6 MB can also hold more than is replayed.

The restart has since been mended: [log-ipfix-hung-collector-restart](log-ipfix-hung-collector-restart.md).
