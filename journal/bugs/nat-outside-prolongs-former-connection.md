# nat-outside-prolongs-former-connection

**Mended**, with what this leaves: a completed handshake now [shuts the earlier connections](../0059-shutting-a-replaced-connection.md) to the outside.

## How it showed
An independent check of [nat-late-connection-keeps-server-out](nat-late-connection-keeps-server-out.md) noted it. A subscriber uses its ports again within two minutes of a connection that had not ended, and then ends the new one.
Whoever has the old numbers could then keep their window, the flow and its port for ever, with one segment every two hours.

## Cause
The outside was kept from prolonging a former connection only while another was open. After that the former one took the flow's record, by a segment of its own or when the new one timed out, and was an ordinary connection again.
The subscriber's RSTs prolonged it too, if the outside drew ones that were not exact.

## Fix
While a flow is marked as having former connections, no segment from outside and no RST puts off a deadline (`former::keeps_deadline`). A subscriber acknowledges what it gets of a live connection, and so prolongs that itself.
Only the subscriber's use of the last connection clears the mark. So a former one's expiry no longer looks for its flow, and the `expect` that [once stopped a node](nat-former-connection-outlives-its-flow.md) is gone.

A connection that opens or ends still gets its other timeout. So the outside can add `timeouts.tcp_transitory_s` once, by ending it. By reading, it can also add `timeouts.tcp_s` once if the subscriber had sent its FIN, by sending a FIN and then data beyond it.

## Test
`tcp_former::the_outside_cannot_prolong_a_replaced_connection_once_the_new_one_has_ended` and `a_former_connection_that_has_lost_its_flow_just_expires` were seen to fail without the fix.
`a_replaced_connection_that_the_subscriber_takes_up_again_is_prolonged_like_any_other` passes with it and without.
With it, `audit/reuse.py --cookies --seed 31022` had 6,730 connections, and Keel hung none. Linux hung 145 by itself.

## Cost
Segments from outside take the slow path too while their flow is marked. The fast path has one condition less. `keel-count` was not run.

## What no rule can mend
A connection is established. Then the handshake of another passes, and its RST, and nothing more for an hour. Then the server sends data with the first one's numbers.
If the other was late copies, that must pass (`tcp_late::a_quiet_connection_outlasts_late_copies_of_a_whole_connection`). If it was true, that should be refused. The packets are the same.
To pass it gives the outside what it would have had if the ports had not been used again, and to refuse it loses a live connection.
That is `tcp_former::open_bug_the_window_of_a_connection_that_had_not_ended_stays_open_after_its_ports_are_used_again`.

That argument was checked again, and holds for any rule that goes by the packets which pass. The two tests differ only in nine bytes of data each way, which late copies carry as well as true segments. Two ways round it were weighed, and neither was built.
- *The first sequence numbers*, which a clock drives, would say which connection began later. But not every host has such a clock, and the record no longer has the older one's first number. A wrong guess here loses a live connection that there was room to keep.
- *Keel could ask the subscriber*, with a keepalive of its own making, and get an RST if the connection is gone. Keel makes no segments in an end's name. And a subscriber that is out of reach, or drops what it has no connection for, leaves the two histories alike.

**Why the fix that caused this stays.** Before former connections were kept, late copies of one handshake hung a live connection, which was seen with Linux's own TCP. What it costs is a window that was open a moment before, to the same far end, and that closes no later than it
would have if the ports had not been used again. The subscriber refuses what comes through it.

## Independent check
**Held.** A subscriber that only acknowledges data, keepalives or probes of its window keeps its connection, half-closed or not, and through takeovers (`tcp_former::a_connection_that_has_replaced_another_lasts_while_the_subscriber_only_answers`).
By reading, so does a handshake: there are only two timeouts, and each change between them is let through.

**A cost that was not listed.** If the subscriber says nothing for a whole timeout, the server's segments no longer save the connection, as they would any other. The outside sends just that to keep a dead one, which is what the fix refuses.
That has [since been mended](nat-latest-connection-expires-early.md) for the latest connection.
