# nat-late-syn-silences-a-server-after-lost-rst

**What is left was not mended.** It has no expected failure any more: `a_server_whose_rst_was_lost_must_wait_for_the_subscriber_after_a_whole_late_handshake` pins today's behaviour.

## How it showed
An independent check ran `audit/reuse.py --cookies --clients 150 --seed 4711`, and Keel hung 1 of 3,965 connections. The server reset a segment that had overtaken the third, and that RST was lost. It then took the request, acknowledged it,
and paused for two seconds. One late SYN came meanwhile. The answer was dropped from then on, and the subscriber had nothing to send again.

## Cause
The connection was kept, as one that was not surely reset. But nothing passed from outside for a former connection that had ended, if the subscriber had all that the outside had sent. Here that was nothing yet.

## Fix
Such a connection is shut to the outside only once the one in the flow's record has opened (`former::is_outside_done`). A SYN alone, or a SYN and its answer, no longer does it.

## Test
`tcp_former::a_server_whose_rst_was_lost_may_send_its_first_data_after_a_late_syn` was seen to fail without the fix. A replay of the hung connection's segments loses 31 without it, and none with it.
`data_of_a_connection_that_was_truly_reset_does_not_hinder_the_next_…` passes with it and without.

With this fix and [the other](nat-former-connection-displaced-by-its-deadline.md), four runs of `audit/reuse.py` had 17,151 connections, and Keel hung none. Three had cookies, and one of those was inbound. Linux hung 257 by itself.
The timing is not reproducible, and each hang was rare, so the replays say more. 5,785 random histories had no panic and no leak, and the outside kept no connection that was in doubt.

## Cost
If the RST was true, segments with the old numbers pass during the next handshake, as they would have without it. They do not prolong the old connection. That is only where the server had sent no data before its RST, or has sent some since.

## What no rule can mend
The server sends an RST and an acknowledgement, a whole handshake passes, and then data comes with the old numbers. If the RST was lost and the handshake was late copies, that must pass
(`tcp_former::open_bug_a_server_whose_rst_was_lost_may_send_its_first_data_after_a_whole_late_handshake`). If the RST overtook the acknowledgement and arrived, and the handshake was true, it must be refused. The packets are the same.
Keel refuses it, since the second history needs no late copy.

## Independent check
**Held.** After the SYN the outside alone sent data with the old numbers every 30 s for over three hours, with RSTs and without. The new handshake was unanswered, answered, refused or completed. Nothing passed after 240 s, and no record was left.
So the cost lasts a little longer than is said above: until the old connection's own timeout, if the new one never opens, or if the subscriber neither acknowledges nor resets data that passed meanwhile.
