# nat-latest-connection-expires-early

**Mended.** The expected failure that this names has become `a_connection_that_late_copies_have_replaced_outlasts_them_though_its_subscriber_stays_silent`, which passes.

## How it showed
An independent check of [nat-outside-prolongs-former-connection](nat-outside-prolongs-former-connection.md) found it. A subscriber uses its ports again, and the new connection is idle for two hours.
The server then sends, the subscriber is out of reach for four minutes, and the connection expires. It needs no late copy.

## Cause
That fix kept the outside from prolonging any connection of a flow that had former ones. It needed that only for those which are likely to be gone.

## Fix
A connection carries a mark, `Flow::is_in_doubt`. It is set when a handshake replaces it, and when it comes back to the flow's record by a timeout or a segment that is not the subscriber's use of it.
Only a marked connection, or one that is in a former record, keeps its deadline. The latest one is prolonged like any other.

## Test
`tcp_former::a_connection_that_has_replaced_another_outlasts_a_subscriber_that_is_slow_to_answer` was the expected failure, and passes unchanged. It and
`the_outside_prolongs_the_latest_connection_only_while_the_subscriber_has_used_no_other_since` were seen to fail without the fix. The earlier fix's tests pass unchanged.

With this and the three fixes made beside it, `audit/reuse.py --cookies --clients 150 --seed 31022` had 4,606 connections, and Keel hung none. Linux hung 78 by itself. The two random tests of former connections passed 2,000 and 1,200 more histories.

## Cost
- If the latest handshake was itself late copies, and the subscriber then uses no other connection, whoever has its numbers can keep the flow. So can they if those copies find no flow at all.
- The mark, and [one more bit](nat-rejudge-goes-by-the-latest-opener.md), come out of the flow's two counts. So a retransmission in pieces is followed for a flow's first 137 GB, and not 275, and the count of bytes begins again after 562 TB, and not 1.1 PB.
  A first form took both from the count of packets, which then wrapped at 2^48. The simulator's seed 5 showed that. The figures here and under Test are of that form.
- The format is 13. With this and the three fixes made beside it, `keel-count` gives 2,358 instructions for the average packet, against the record's 2,359, and 8,901 for a new TCP flow, against 8,868.

## What no rule can mend
A connection is established. The handshake of another passes, and its RST. Two hours later the server sends with the first one's numbers, and again after five minutes, and the subscriber says nothing.
If the other was late copies, the second segment should pass (`open_bug_a_connection_that_late_copies_have_replaced_outlasts_a_subscriber_that_is_slow_to_answer`). If it was true, that should be refused, or the outside keeps a dead connection and its port for ever
(`the_outside_cannot_prolong_a_replaced_connection_once_the_new_one_has_ended`). The packets are the same. Likewise if the SYN had two answers, or the subscriber's last segment was of another connection.

**Why the earlier fix stays.** The bug that it mended needs only ports that are used again, and the far end can then exploit it at will, and without end. What is left needs late copies of a handshake, then a subscriber that sends nothing for over two hours, and that does not answer its server either.

## Independent check
**No way was found to keep a connection in doubt, or to stop a node.** `tcp_collisions` ran 20,000 more histories, half of them with many more changes of policy, and with the counts checked for stray flags. In 1,889 the outside alone then sent all but SYNs, for up to ten hours.
No connection in doubt lasted over 7,650 s. Three were replaced by a new handshake, when the outside answered a pending SYN. That one is not in doubt, so the outside can keep it, as it can any connection whose numbers it has.
The fuzz targets `tcp` and `frames` ran for four minutes each, and found nothing. The six first cases about TCP and bypass are mended. `audit/reuse.py` showed two older hangs: [one](nat-former-connection-displaced-by-its-deadline.md) and [another](nat-late-syn-silences-a-server-after-lost-rst.md).

**The bits, by reading.** When the count of bytes begins again, its carry turns the mark over, and may set `is_old`. That needs 562 TB in one connection, and at worst lets the outside prolong it, or keeps it from doing so, while the flow has former ones.
Past 137 GB the count lends no bits, and stays exact. A piece that straddles then counts once it is acknowledged.

**The argument** under "What no rule can mend" holds. **The judge of the fuzz target `tcp` is stricter:** it ends its excuse for a waiting SYN in every case in which it did, and in more.
