# nat-former-connection-displaced-by-its-deadline

**What is left was not mended.** It has no expected failure any more: `late_fins_of_three_earlier_connections_between_two_late_syns_displace_a_quiet_one` pins today's behaviour.

## How it showed
An independent check ran `audit/reuse.py --cookies --clients 100 --seed 4711`, and Keel hung 1 of 2,084 connections. Its segments were replayed through the middlebox, with the same verdicts.
Three places held connections that both ends had forgotten, 3 to 31 s before. The server reset a segment of the live one that had overtaken the third, and that RST was lost. A late RST gave the flow's record to a connection that had closed,
and a late SYN then needed a place for that. The live one gave it up, although it had been heard from a tenth of a second before.

## Cause
The one that has been quiet for longest is meant to give way, and docs/tcp-verdicts.md says so. But `former::place_for` went by the deadline, which is two hours nearer for a connection that seems to have ended.

## Fix
It goes by the time since each was last prolonged.

## Test
`tcp_former::a_connection_that_seems_to_have_ended_outlasts_those_that_have_been_quiet_for_longer` was seen to fail without the fix. With it, the replay loses none of the subscriber's segments of that connection.
For the runs with Linux, see [the other hang](nat-late-syn-silences-a-server-after-lost-rst.md#test).

## Cost
It is a guess, as [any choice among six is](nat-third-connection-displaces-live-one.md#what-no-rule-can-mend). Five whole late handshakes now displace a quiet connection even if late copies have also ended them, short of finishing them.
That was never seen with Linux, but [six late copies can be enough](#independent-check). Just after a timeout of TCP's has changed, the order is out by as much as the change.

## Seen again
The check of the promises, on a build from before this fix, hung 1 of 7,485 connections with `audit/reuse.py --cookies`. After the lost RST came just two late SYNs and their answers.
Its segments were replayed, with windows that were made up since the trace has none. With the old order the middlebox dropped the same segment first, and 38 of the subscriber's 41 in that connection. With the new order it dropped none.
`tcp_former::a_connection_whose_servers_rst_was_lost_outlasts_two_late_syns_and_their_answers` is that history in short, and was seen to fail with the old order.

## Independent check
**The fix mends its cases, but costs more than was first said**, which was fifteen late copies. Let three earlier connections have closed, with no last acknowledgement, so that they are kept. Then six copies displace a live one that is silent:
a SYN and its answer, a FIN of each of the three, and another SYN. The first SYN's number lay ahead of the live one's. The old order kept the live one in that history.
It is `tcp_former::open_bug_a_quiet_connection_outlasts_late_fins_of_three_earlier_ones_between_two_late_syns`.

The order was left as it is. The same packets fit a history in which any one of the three is live and repeats its FIN, and the later handshakes are copies. To let closed connections go first would lose that one,
and bring this bug back for any connection that loses its last data while the places hold forgotten ones. Linux showed the old order's hang twice, and has not shown this one.
