# nat-late-handshake-replaces-connection

**Mended.** Its expected failure went with [nat-late-connection-keeps-server-out](nat-late-connection-keeps-server-out.md), and today's rule is in [0059](../0059-shutting-a-replaced-connection.md).

## How it showed
Late copies of an earlier SYN and its answer took the record of the live connection on the same ports, whose segments were then dropped for good. So did a late SYN-ACK and a late third segment during a
Fast Open handshake. Both were left open by [nat-inbound-reuse-hangs](nat-inbound-reuse-hangs.md).

## Cause
Such copies are just like a new handshake, and a flow had room for one connection's numbers. So the tracker had to choose at once, and for good.

## Fix
It keeps both (`former.rs`). A connection that is replaced before it has ended, or whose SYN gets a second answer, goes into a replicated record of its own, with its counts and its deadline. A segment that fits only that one makes
the two change places, as often as need be. If the flow's connection times out while the other may be the true one, the flow goes on with that, so a quiet connection survives too. The record ends with its own deadline, or with its flow.

Once the new handshake is complete, the old numbers from outside are dropped as before, until the inside has used them. So true reuse lets nothing more in, and does not prolong the flow.

**What was left**, and is [since mended](nat-late-connection-keeps-server-out.md). If the third segment is a late copy too, and the client's challenge of the SYN-ACK is lost, Keel has seen exactly a true new connection. The server's segments are then dropped until the client sends one
(`tcp_late::open_bug_after_late_copies_of_a_whole_handshake_the_server_must_wait_for_the_client`).
And there is room for two connections, not three: a Fast Open handshake with two answers keeps only the later if an older connection is still held.

## Test
`tcp_ignored::late_copies_of_an_earlier_syn_and_its_answer_do_not_end_a_quiet_connection` was the expected failure, and is unchanged. `tcp_late::` has the rest, which were not run against the old code.
The rig's `Connection::flow` demanded exactly one record. It now demands exactly one flow, and allows one more record that is no flow and holds no port.

By hand, 250 Linux clients each used one port again and again for 25 s through a lab, half of the times with Fast Open, and ended by FIN, by RST or by forgetting. In each direction 7% of packets were lost before Keel and 7% after it, and 20% were
held for up to 0.5 s. Each SYN and SYN-ACK had nearly three late copies, up to 4 s late. Before the fix 9 of 2,754 connections had no answer in 20 s, and after it 1 of 3,600 and 1 of 3,438. Those two were not traced. With a quarter as many copies none hung before the fix either.

## Cost
- One more record for such a flow, for up to `timeouts.tcp_s`. It counts against no quota, so a subscriber can have twice as many records as flows. If the table's reserve does not admit it, the new connection is refused.
- While two connections are in question, a blind forger has two windows to hit.
- A late segment from inside of a connection that both ends had forgotten keeps the flow for that one's timeout, though its successor closes.
- If `nat.bypass` has changed for such a flow, its next connection costs one SYN retransmission. A new class of record makes the format 11.

By `make record-count`, the average packet went from 2,221 instructions to 2,328 with all the fixes that came with this one. About 23 of those are the check of a backup's records, and most of the rest is TCP's.

## Independent check
The lab's comparison with conntrack and its forged segments pass. All eight ordinary tests that `tcp_late::` then had fail against the old code.
By reading, a former connection is not listed, counted as a flow, judged by a policy or charged a port, and it ends with its flow; the rig compares it with the backup's and takes over with it.

Found and mended: [nat-former-connections-exceed-shares](nat-former-connections-exceed-shares.md), and the hangs of real connections, [nat-third-connection-displaces-live-one](nat-third-connection-displaces-live-one.md).

What was left above was only true for a while. No stale segment outlasts two minutes in the network, so once the new connection has been quiet that long the server's segment is believed
(`tcp_late::after_late_copies_of_a_whole_handshake_the_server_waits_two_minutes_at_most`, seen to fail before). A blind forger then has two windows for such a quiet flow. Within the two minutes the packets are indeed those of true reuse.

The rig's `Connection::flow` had become laxer than it need be, since any test could have a second record unnoticed. It now allows one only after SYNs with three different numbers.
