# The Stop of a session whose address came late ends nothing after a failover

**Open.**

**Found by** an independent test of the latest fixes. After a failover, the Stop of a session that was given its address late ends none of its flows.

**How it shows.** Alice's Stop is lost. Bob's session is an hour old when it is given her address. It is reported twice, and opens a flow. The owner of his shard is killed. Then come Bob's next update and his Stop.

- Expected: The Stop ends the flow.
- Got: It is answered, and the flow is open.

**Cause**, by reading. The session stays contested for good, so its Stop ends only what was opened since `from_ms` (keel-functions/src/session/mod.rs), and `is_former` (middlebox/handover.rs) takes a flow that an earlier owner opened for one from before that.

**Test.** `acct-stop-of-a-session-whose-address-came-late-ends-nothing-after-a-failover`, which is expected to fail, in `open-bugs/cases`.
