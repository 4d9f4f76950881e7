# After a failover, the Stop of a session whose address came late ended nothing

**Mended.**

**Found by** an independent test of the latest fixes.

**How it showed.** A session was an hour old when it got an address whose last Stop was lost. Its shard failed over, and its own Stop then left all its flows.

**Cause.** Such a session may be a dead line, so its Stop ends only what was opened since its first message. A flow whose age the owner did not know was taken for one from before.

**Fix.** A backup knows the ages too. A copy that was filled after a flow opened spares it only if it has been silent since that first message.

**Test.** `the_stop_of_a_session_whose_address_came_late_ends_its_flows_under_any_owner`.

**Cost.** On such a copy, a dead line's update and Stop, with no message of the present customer's between them, end that customer's busy flows, as they did in 0.3.0.
