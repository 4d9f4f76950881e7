# nat-third-connection-displaces-live-one

**What is left was not mended.** It has no expected failure any more: `five_whole_handshakes_displace_a_quiet_connection_and_no_later_one` pins today's behaviour.

## How it showed
With the fix for [nat-late-handshake-replaces-connection](nat-late-handshake-replaces-connection.md), a few Linux connections still hung amid late copies. An independent check ran that workload again with every segment recorded
on both sides, and 2 of 18,633 hung. Both went the same way: a late SYN-ACK of one earlier connection passed, then a late SYN and SYN-ACK of another, and from then on the live connection's segments were dropped.

## Cause
Any segment that fitted the former connection gave it the flow's own record, though it was only a copy. The next replacement kept what was in that record, and forgot the live connection.

## Fix
A segment with no new data passes, but leaves a connection that has carried data in the flow's record (`former::settle`). That record so has the one that last made progress.

**Left open then, and [since mended](#the-rest-of-it):** a live connection that has carried no data yet (`tcp_late::open_bug_late_segments_of_two_connections_displace_a_third_that_has_no_data_yet`). Packet for packet it may as well be a late handshake beside a live older one.
The same goes for a late segment with data that Keel had not seen. A third record would keep both, and was not built.

## Test
`tcp_late::a_late_segment_of_one_connection_and_a_late_handshake_of_another_do_not_displace_the_live_one` was seen to fail without the fix. With a first form of it, for which any segment that moved a number was progress, 1 of 21,151 Linux connections hung: a late bare acknowledgement had done so.
The test has that case too. The final rule was not run with Linux.

## Cost
Bare acknowledgements of a connection in the second record take the slow path until it sends data, and `keel flows` shows the other's counts until then.

## The rest of it
**Cause.** There was room for two connections, so a third meant a guess.

**Fix.** A flow keeps up to four former connections, which is as many as one transaction can read beside the flow, its mapping and its permit. Each has keys of its own. None is given up while there is a place, unless it is finished or
[disproved](nat-late-connection-keeps-server-out.md). Handshakes that never opened make way for each other, so no number of those displaces an open connection.

**Test.** `tcp_late::late_segments_of_two_connections_do_not_displace_a_third_that_has_no_data_yet` was the expected failure, and is unchanged but for its name. It failed without the fix, as did
`a_quiet_connection_outlasts_four_whole_late_handshakes_or_any_number_of_others` and `a_flow_with_many_former_connections_ends_with_them_all`. The rig's `Connection::flow` now allows four such records where it allowed one.
The final rule was [run with Linux](nat-late-syn-displaces-ended-connection.md#with-linux).

**Cost.** Outside the table's reserve a subscriber can have five records for each flow, and a blind forger five windows to hit. A segment that does not fit such a flow costs four lookups. A flow that ends with several former
connections passes nothing more at once, but gives up its port at the next turn of expiry. The format is 12.

## What no rule can mend
Six whole handshakes pass on the same ports within seconds, and nothing else. In one history the first is live, and the others are late copies whose challenges were lost. In another, the second is: the first was forgotten, and the
last four are late. And so on, for each of the six. The packets are the same, and each history needs another connection's numbers kept. So whatever is given up, one history loses its connection, and more places only raise the number
(`tcp_late::open_bug_five_whole_late_handshakes_displace_a_quiet_connection`). To refuse the sixth instead stalls it for two minutes in the history in which it is true, which needs no late copy at all, and is much the likelier.

Likewise a live connection whose third segment has not yet passed can lose its place to three late handshakes, if all four places are taken.
That has [since been mended](nat-late-handshakes-displace-a-waiting-one.md) where the numbers show it to be the latest. Otherwise, to spare it, a connection that had opened would have to go, and the same packets fit a history in which that one is live.

## Independent check of the four places
`tcp_former::whatever_befalls_a_flow_its_former_connections_are_few_and_go_with_it` sends random segments of six connections amid kills, failovers, waits, changes of `nat.bypass` and a full table, with each kind of mapping and with the log.
In 9,000 histories no record leaked, and no flow had more than four. Each new record passes the reserve or the outside's share, and is within `flows.max`. None counts against `flow_limit`, as docs/limits.md says.
Reading found [one leak](nat-former-connection-outlives-its-flow.md) that needs chosen numbers.
