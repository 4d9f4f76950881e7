# nat-third-connection-displaces-live-one

## How it showed
With the fix for [nat-late-handshake-replaces-connection](nat-late-handshake-replaces-connection.md), a few Linux connections still hung amid late copies. An independent check ran that workload again with every segment recorded
on both sides, and 2 of 18,633 hung. Both went the same way: a late SYN-ACK of one earlier connection passed, then a late SYN and SYN-ACK of another, and from then on the live connection's segments were dropped.

## Cause
Any segment that fitted the former connection gave it the flow's own record, though it was only a copy. The next replacement kept what was in that record, and forgot the live connection.

## Fix
A segment with no new data passes, but leaves a connection that has carried data in the flow's record (`former::settle`). That record so has the one that last made progress.

**Still open:** a live connection that has carried no data yet (`tcp_late::open_bug_late_segments_of_two_connections_displace_a_third_that_has_no_data_yet`). Packet for packet it may as well be a late handshake beside a live older one.
The same goes for a late segment with data that Keel had not seen. A third record would keep both, and was not built.

## Test
`tcp_late::a_late_segment_of_one_connection_and_a_late_handshake_of_another_do_not_displace_the_live_one` was seen to fail without the fix. With a first form of it, for which any segment that moved a number was progress, 1 of 21,151 Linux connections hung: a late bare acknowledgement had done so.
The test has that case too. The final rule was not run with Linux.

## Cost
Bare acknowledgements of a connection in the second record take the slow path until it sends data, and `keel flows` shows the other's counts until then.
