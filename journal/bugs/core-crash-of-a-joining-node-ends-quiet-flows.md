# The crash of a joining node ends quiet flows

**Mended.**

**Found by** an independent test of faults on full tables. A node returns, and dies again before it has been given a shard. The connections whose keepalive it swallowed are gone.

**How it shows.** Default settings but for a shorter timeout. n3 has been dead for a while, and is restarted. It is in the routes half a second before it has any copy, and is killed then. Quiet connections send a keepalive at 0.6 of their timeout.

- Expected: A connection whose keepalive was lost is dormant when its next one comes, and goes on, as in the control.
- Got: No flow is dormant, and those connections are reset.

**Cause.** In 0.3.0, flows slept only after a failover, and the death of a node that holds no shard changes no entry. [Faults by their own records](../0520-faults-by-their-own-records.md) made any node that falls silent a fault, if it had said that it was ready.
That left a race. A node says so once it has BFD on both sides, but one router sends it packets as soon as their own session is up. With that first change alone the case passed in most runs.

**Fix.** The silence of any node that is not draining is a fault, ready or not.

**Test.** `fault_records::so_is_one_that_has_no_replica_and_still_awaits_some_of_its_routers`, which failed without the fix.

**Cost.** Flows also sleep after the crash of a node that really was out of the routes.
