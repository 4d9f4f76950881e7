# Former connections counted against no quota

**Mended.**

**Found by** reading what the limits do not prevent.

**How it showed.** A subscriber that reused the ports of each open connection four times had five records for each flow of its quota.

**Cause.** They counted only in the table's reserve and in the outside's share.

**Fix.** A subscriber has at most `closed_limit` of them, for each side that opens. A connection that needs one more is refused, and the older ones stay.
To count them together with the closed connections was weighed. A busy client that is at that limit would then lose the last data of a connection whose ports it uses again.

**Test.** `tcp_former::a_subscriber_has_no_more_former_connections_than_its_closed_limit_whoever_opens_them`.

**Cost.** One count more for each such record of a flow from outside.
