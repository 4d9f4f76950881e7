# nat-former-connection-outlasts-its-disproof

## How it showed
An independent check of [nat-late-connection-keeps-server-out](nat-late-connection-keeps-server-out.md) asked where the outside could use a replaced connection's numbers though that was known to be gone.

1. The connection had been quiet for hours before its ports were used again. Its numbers passed for two minutes more.
2. Its server had reset it before sending anything, or the last FIN was the subscriber's and not yet acknowledged. The same.
3. It was reset after it had been replaced. Its numbers went on passing.
4. One late segment of it came from inside. It was then never disproved, and the outside could prolong it for ever.
5. `timeouts.tcp_s` was lowered, or the calendar set back after it was raised. The proof was put off by as much.

The other way round, a node that had just started, or whose calendar was set forward, could disprove a live connection just after a timeout was raised.

## Cause
1: the new SYN prolongs the old connection, and so hid how long that had been quiet. 2 and 3: a former connection's end was not looked at. 4: such a connection was exempt, as "contested".
5: idleness is reckoned from the deadline and the present timeout, and the wait after a change was by the calendar, only for a raise, and only on nodes that saw it.

## Fix
1. A SYN from inside that finds the connection quiet for over two minutes marks it as old, in the top bit of its count of bytes. Nothing that the subscriber sent of an earlier connection is left by then, so its next segment
   of any other open connection is proof.
2. Nothing passes from outside in a former connection that has ended, unless the subscriber lacks something of the outside's, or has used the numbers again.
3. Nor in one that is finished, unless the subscriber has used its numbers again for anything but an RST.
4. The exemption is gone. The flow's record has the open connection that the subscriber last used, and the outside never changes that.
5. A worker counts two minutes down from its start and from any change of TCP's timeouts, and takes at most a second from each advance of the calendar. After that, a deadline too far ahead shows a quiet connection too.

## Test
In `tcp_former::`, in that order: `a_connection_that_had_been_quiet_…`, `a_connection_that_had_ended_…`, `a_connection_that_is_reset_after_…`, `a_late_segment_from_inside_…`, `two_minutes_after_a_timeout_has_changed_…`
and `a_node_that_starts_after_…`. Each was seen to fail without the fix.

`tcp_late::both_connections_go_on_in_any_order_once_each_has_been_heard_from` demanded 4: the subscriber sent segments of two connections by turns for up to 100 minutes, which no late copy lasts. Its twenty turns now lie
within two minutes. Then either connection is quiet for up to 7,000 s, and takes twenty more at the old pace. The new form passes without the fix too. The rig's middleboxes have now been running for 200 s.

## With Linux
`audit/reuse.py --clients 150 --inbound --cookies` hung 6 of 4,133 connections with a first form of this fix, on a busy machine. Their segments were replayed through the middlebox.

- In three, the subscriber had not obeyed an RST that Keel believed. It challenged each new SYN, and rule 3, which had no exception then, dropped the RSTs that answered. A fourth looked the same but did not replay.
  The test is `the_outside_may_answer_a_subscriber_that_still_uses_a_connection_that_was_reset`.
- In two, a connection's numbers were lost soon after its SYN-ACK. Neither replayed, so the cause is not known. All four places were taken, as in [the defect that is listed](nat-third-connection-displaces-live-one.md#what-no-rule-can-mend),
  and in one of them by SYNs that had had no answer. Those now give way first (`a_syn_that_was_never_answered_gives_up_its_place_first`).

Both tests were seen to fail without their fixes. Afterwards the same run hung 0 of 3,822, and without cookies 0 of 4,433.

## Cost
- A node forgets no former connection in its first two minutes, so after a takeover by such a node the old numbers can pass for that much longer.
- The count of a flow's bytes begins again after 1.1 petabytes, not 2.2.
- A connection that is over two minutes old, but was never seen to be quiet so long, is not known to be old: the record has no room for the time at which it opened.

## Independent check
**Found.** The outside could still [prolong a former connection](nat-outside-prolongs-former-connection.md) once the new one had ended.

| Changed test | Verdict |
|---|---|
| `both_connections_go_on_in_any_order_…` | Rightly changed. A subscriber cannot send on two connections with the same ports more than a segment's lifetime apart. The turns last under 114 s, and the second half keeps the old pace and checks for the live one, after a longer silence |
| The rig's 200 s | Right: the tests were written for a node that may disprove, and would otherwise all see one that may not. But it left the wait after a start pinned only as under 200 s. `tcp_former::a_node_that_has_just_started_disproves_…` now pins it to the second |
