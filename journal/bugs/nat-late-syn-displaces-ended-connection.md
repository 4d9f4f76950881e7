# nat-late-syn-displaces-ended-connection

## How it showed
Linux's own TCP hung in the runs below, in four ways. Each was read from the segments on both sides of Keel.

1. A client had sent its FIN. The server's last data and FIN passed Keel and were lost. A late SYN replaced the closed connection, and every retransmission was dropped.
2. A server with SYN cookies reset a segment that had overtaken the third, and then accepted the third. The RST was lost. A late SYN replaced the connection, which both ends had.
3. A Fast Open client's SYN-ACK was dropped for good, after late segments of an earlier connection.
4. A client's RST, which would have cleared the server's half-open connection, was dropped for good.

## Cause
1 and 2: a connection that Keel had seen end was not kept when it was replaced, though an end had not seen it end.
3: the flag that says that a client uses Fast Open stayed with one connection, and went aside with it.
4: a SYN that was never answered had become a former connection. Any bare acknowledgement fits such a one, so it took the server's challenge, and the pending SYN never learnt of that.

## Fix
A connection is kept unless it is finished (`Flow::is_finished`): both FINs are acknowledged, or it was reset by its client or by a server that had sent something.
The flag goes with the flow. Only a SYN-ACK resumes a former connection that has had no answer.

## Test
In `tcp_late::`, in that order: `a_late_syn_does_not_cut_off_data_that_was_lost_with_the_last_fin`, `a_late_syn_does_not_end_a_connection_that_its_server_accepted_after_an_rst`,
`a_late_segment_does_not_make_a_flow_forget_that_a_syn_had_data` and `a_syn_that_was_never_answered_does_not_take_the_challenge_of_another`. Each was seen to fail without its fix.

## With Linux
`audit/reuse.py` has 200 clients each use one port again and again through a lab of four nodes, while one is killed and restarted and then another killed. Half the connections try Fast Open, and they end by FIN, by a half close,
by RST or by being forgotten. On each side of Keel 7% of segments are lost, 2% doubled and 20% held for up to 0.5 s, and some are copied up to 4 s late. The kernel had no netem, so a relay does that.

Each figure is the connections that Keel hung, of all. "Before" is the tree before this fix and the three that came with it.

| Clients | Before | After | After, with three times the late copies |
|---|---|---|---|
| inside | 0 of 4,006 | 0 of 4,272 | 0 of 3,413 |
| outside | 2 of 4,051 | 0 of 4,298 | 0 of 3,333 |
| inside, SYN cookies | 5 of 4,061 | 0 of 4,112 | 0 of 1,256 |
| outside, SYN cookies | 1 of 3,990 | 0 of 3,824 | 0 of 1,171 |

- With cookies, 1.5 to 2.9% more hung with the two ends holding different connections, or with nothing dropped, and about a tenth were reset. Without Keel 2.0 to 2.4% hung, and 12 to 15% were reset. Without cookies none did either.
- With the most late copies, the clients completed 7,983 connections without Keel, and 5,976 with cookies, so through Keel they were two to five times slower. That was not traced. There were no kills without Keel, the machine was busy, and a flow notes
  one pending SYN, so each late one can cost a retransmission.
- The four ways were seen with the old code or with a first form of the fixes, and with an earlier form of the script, whose server closed its socket at once. Linux then hung a few by itself, since it soon gives up on a closed socket's data.
- One round of four labs at once, on four CPUs, is left out: packets took seconds to cross, and nearly every client timed out.

## Cost
One more record, until it is disproved or for `timeouts.tcp_transitory_s`, where such a connection's ports are used again. Its segments pass meanwhile.

## Independent check
`audit/reuse.py --clients 150 --inbound --cookies --seed 2` hung 1 of 4,200 connections in a fifth way. The server of way 2 had sent its answer after its RST, and that was lost too. Keel took it for a server that had sent something and then reset,
so a late SYN replaced the connection. That is [nat-data-after-rst-makes-it-sure](nat-data-after-rst-makes-it-sure.md).
