# nat-inbound-reuse-hangs

**Mended.** What this calls open was taken up in [nat-late-handshake-replaces-connection](nat-late-handshake-replaces-connection.md).

## How it showed
A connection from outside, on ports whose old connection both ends had forgotten, opened. Then all its segments were dropped.

## Cause
The SYN-ACK from inside passed, but the record took the new numbers only from a second SYN, which a client that has its answer never sends.
The same rule let two SYNs from inside replace a live connection, though both ends ignored them.

## Fix
One rule for both sides: a SYN on a connection that may live is only noted, and the SYN-ACK that acknowledges it replaces the connection
(`tcp/pending.rs`, `middlebox/reuse.rs`). The rules, the quota and the rate are applied at that moment, as to any first packet.

- The note has the SYN's number in 26 bits, and its scale. It lies in the word of the inside's `limit`, so no SYN from outside loosens a bound on the outside.
- Any segment of the old connection wipes the note, unless that has ended. A SYN-ACK that answers no noted SYN is now dropped from inside too, so
  the SYN comes again. A dropped packet still changes nothing.
- A SYN whose number is behind its sender's `end` could be a late copy, so its answer counts only after it has come twice. At first that held only
  if the answer's number was behind too. Then 1 of 6,091 connections hung, because a server with SYN cookies answered a late SYN of the connection before
  (`tcp_ignored::a_cookie_for_a_late_syn_of_the_connection_before_replaces_nothing`).

## Test
`tcp_reuse::if_both_ends_have_forgotten_the_first_syn_opens_from_either_side`,
`an_answer_that_a_late_segment_has_overtaken_is_dropped_so_that_the_syn_comes_again` and `tcp_ignored::syns_that_nobody_accepts_replace_nothing`.
Each was seen to fail without the fix. The case says `mended`. `tcp_reuse::a_pending_syn_is_answered_or_refused_only_by_its_own_number` and
`a_syn_from_outside_lets_nothing_else_in` check that no forgery gets in.

`tcp_open::the_firewall_alone_tracks_a_connection_opened_from_outside` and two conntrack stories expected a SYN-ACK from inside that answers nothing to pass,
and now expect it dropped. The story "both ends have restarted" expected the first SYN-ACK dropped, and now expects it to pass. Linux does the same in all three.

By hand, 250 Linux clients each used one port again and again for 50 s through a lab. Half the connections used Fast Open, and they ended by FIN, by RST or by being
forgotten. On each side of Keel, 15% of packets were lost, 2% doubled, and 20% held for up to 0.5 s. A connection hung if it had no answer in 30 s, with a
retransmission every second, and its client then stopped.

| Opened from | Hung before | Hung after |
|---|---|---|
| inside | 228 of 2,193 | 0 of 4,127 |
| outside | 247 of 1,330 | 0 of 3,948 |

In one more run the relay was overloaded, and 3 of 1,049 had no answer in 30 s. In one the ends disagreed ([`nat-cookie-challenge-dropped`](nat-cookie-challenge-dropped.md)).
In the other two the server held a half-open connection for a late SYN. Keel dropped its SYN-ACKs, which acknowledge the wrong number, but passed its challenges and the
client's RSTs, and the true SYN-ACK came after about 30 s.

## Cost
- Reuse of forgotten ports from inside always cost a SYN retransmission. From either side it now does in the two cases in docs/tcp-verdicts.md.
- While a SYN is noted, a blind SYN-ACK or RST hits its number once in 2^26 tries, and not 2^32.
- After a noted SYN, the inside may send a whole window beyond its `end`, and at least 65,535 bytes, whatever the latest window was.
- Such a SYN is counted in the new flow as 40 bytes.

## What is left
- Two late copies of an old SYN and then an answer to it (a late copy too, or a cookie from a server that has not yet had the third segment), with no segment of the
  live connection between them, look like a new connection and replace it. So does one such SYN if its number is ahead of the live connection's.
- A stream of forged SYNs that the rules admit can keep wiping the note, and so delay reuse of those very ports. It cannot harm a connection that is open.

## Independent check
It found [`nat-pending-syn-never-lapses`](nat-pending-syn-never-lapses.md). With that mended, the run with Linux was repeated while one node was killed and restarted, and then another killed. None hung of 4,192 connections
from inside and 3,983 from outside, and the nodes' own comparison of copies found no difference. The case says `mended`. The test in `tcp_open` and the three stories were rightly changed: the old ones
pinned the bug, and the new ones agree with Linux.

Two model ends then reused one port in 80,000 random histories, with loss, delay, copies, Fast Open and forgetting. Three hung. One is mended ([`nat-cookie-challenge-dropped`](nat-cookie-challenge-dropped.md)). In
two, a Fast Open SYN lay within 131,070 of the last connection's, and that one's late SYN-ACK and late third segment took the new record.

That, and the first point under "What is left", are real and **open** (docs/known-defects.md). Three remedies were weighed, and none was built. Waiting for the third segment needs the server's scale in a note that
has no bits left, and a third late copy defeats it. Going back to the numbers of the inside's next segment lets a single late segment wreck a true new connection. Refusing reuse while late copies may
exist stalls valid connections for minutes. A cure needs room for two connections' numbers in a record that is full.

A stream of forged SYNs is no hole of Keel's: on ports that both ends have forgotten, the first would take the server's socket with no Keel there.

The two open points were later mended: see [nat-late-handshake-replaces-connection](nat-late-handshake-replaces-connection.md).
