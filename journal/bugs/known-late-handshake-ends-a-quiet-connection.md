# Late copies of an earlier connection ended a quiet one

**Found by** an independent test of the known limits. After late copies of four segments, an established connection was gone in `tcp_transitory_s`.

**Cause.** A later handshake [shuts](../0059-shutting-a-replaced-connection.md) the connections that it replaces, and a flow did not go on with one that was shut. The record had no way to say that its own connection was shut, so going on would have opened the old window.

**Fix.** It goes on with it, marked as still shut: nothing of it passes from outside until the subscriber uses it. The mark is a bit of the count of bytes that 0.2.0 already masks, so no format changes. An owner of that release takes such a connection for an open one.
While a SYN from inside is pending, the server's challenge passes, or a subscriber that had restarted could not use those ports for two hours.

Not chosen: to keep the late connection's record until then, which leaves its window open; to leave the flow overdue, which has expiry look at it in every sweep.

**Left.** Late copies of five other handshakes still displace a silent connection. Any bound on the records of a flow has such a case.

**Tests.** `a_connection_that_late_copies_have_replaced_outlasts_them_…`. Five others demanded that the flow end with the later connection. They now demand that the old window stay shut, or that the flow end at the earlier one's timeout.

**Cost.** Where ports are truly used again, a connection that never ended holds its port and a place in the quota until its own timeout, as it would have without the later one.

**An independent test of the fix** found two faults of its making. A subscriber got 40 live connections at a limit of 10, so a closed flow now goes back to a shut connection only within the quota: `a_closed_flow_goes_back_…`. And an owner of 0.2.0 left the mark on a connection that was in use again, so it now counts only while the flow has former ones.
