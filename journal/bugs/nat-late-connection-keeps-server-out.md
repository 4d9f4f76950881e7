# nat-late-connection-keeps-server-out

## How it showed
[nat-late-handshake-replaces-connection](nat-late-handshake-replaces-connection.md) left this open. After late copies of all three segments of an earlier handshake, the live connection's server was kept out for two minutes.
If the earlier connection's end came late too, the live one's flow ended with it.

## Cause
A completed handshake was taken to show that the former connection was gone. Late copies can supply that, and data and acknowledgements in both directions as well. Nothing in the packets of a new connection is proof.

## Fix
Only time is proof, since no segment lasts over two minutes (RFC 9293, section 3.4.2). A former connection's segments pass, and its flow lasts, until its own timeout or until it is disproved (`former::forget_disproved`).
That takes a segment from inside, of another open connection, over two minutes after the former was last heard from. Such a segment was sent after that, and a subscriber has one connection on a pair of ports.

So that this gives a forger nothing that it did not have:
- What passes is what would have passed had the ports not been used again: the window of a connection that the rules admitted, and that has not ended.
- While the new connection is open, the outside can neither prolong the former nor bring it back into the flow's record. So it cannot put the proof off.
- Of an answer that the subscriber never acknowledged, only the SYN-ACK passes again.
- A raised timeout makes a connection seem to have been idle for longer. So nothing is disproved for two minutes after one is raised.

## Test
`tcp_late::after_late_copies_of_a_whole_handshake_the_server_need_not_wait_for_the_client` was the expected failure, and is unchanged but for its name. It failed without the fix, as did
`a_quiet_connection_outlasts_late_copies_of_a_whole_connection` and `only_a_segment_from_inside_that_cannot_be_late_disproves_a_connection_and_the_outside_cannot_put_that_off`.
`a_longer_timeout_does_not_make_a_late_segment_pass_for_a_fresh_one` fails without the last rule above. [The runs with Linux](nat-late-syn-displaces-ended-connection.md#with-linux) had this fix.

These tests demanded the wrong verdict, since their packets are also those of late copies beside a live connection:

| Test | Demanded | Demands now |
|---|---|---|
| `assert_opens` in `tcp_reuse`, and `tcp_close::if_both_ends_have_forgotten_the_second_syn_opens` | The old numbers are refused at once | They are refused, with data and without, and their record is gone, once the subscriber has sent a segment 121 s later. After a connection that had ended they are still refused at once |
| `tcp_late::a_former_connection_goes_with_its_flow_and_does_not_prolong_one_that_has_truly_replaced_it` | The flow ends with a new connection that is reset at once | It does with one that has lasted 121 s |
| `tcp_late::after_late_copies_of_a_whole_handshake_the_server_waits_two_minutes_at_most` | The server is kept out at 119 s | Replaced by `a_quiet_connection_outlasts_late_copies_of_a_whole_connection`, which keeps its other checks |

## Cost
- After true reuse of ports whose connection had not ended, a blind forger has that one's window as well, for two minutes and until the subscriber next sends.
- If the new connection ends within those two minutes, the flow keeps its port until the old one's timeout, as it would have without the reuse.
- Segments from inside take the slow path while their flow has a former connection.
- A node that starts within two minutes of a raised timeout does not know of that, and can disprove a connection too soon. That is [since mended](nat-former-connection-outlasts-its-disproof.md).

## Independent check
**Held.** After both FINs are acknowledged, or an RST of the client's, the old numbers are refused at once. Every directed test fails over between its segments, and the rig compares owner and backup.
`keel-load` cannot tell: its forged segments are 2^30 from their own flow's numbers, and it draws each flow's remote address and port at random, so it all but never uses the same ends again.

**Found.** The old numbers passed in [five cases](nat-former-connection-outlasts-its-disproof.md) where nothing needed them, so "after a connection that had ended they are still refused at once" was not true of every ending.
And [crafted segments could make a node panic](nat-former-connection-outlives-its-flow.md).

**What stays wider than before this fix.** If ports are used again within two minutes of the last segment of a connection that had not ended, that one's window is open to the outside until the subscriber's first segment
two minutes on. If the new connection ends or falls silent sooner, it is open until the old one's timeout, and the outside could prolong that once the new one had ended, which is [since mended](nat-outside-prolongs-former-connection.md). The packets are those of late copies beside a live connection.

**The changed tests.** The old demands were wrong only where the old connection had not ended and had lately been heard from. The new ones had also let go of cases that were right, and those are back.

| Test | Verdict |
|---|---|
| `assert_opens` | Too loose for a connection that had been reset, or had never existed. It demands "at once" again for those, and for one that had been quiet. Elsewhere a stale segment must now leave the flow's record untouched |
| `if_both_ends_have_forgotten_the_second_syn_opens` | Rightly changed. Its old demand is made again, of a connection that had been quiet |
| `a_former_connection_goes_with_its_flow_…` | Rightly changed. Its old demand is in `tcp_former::a_connection_that_had_been_quiet_…` |
| `…waits_two_minutes_at_most` | Rightly replaced: it pinned the bug, and its other checks are kept |
| `Connection::flow` | It allowed four records after any second SYN. It now allows one for each further SYN or answer |
