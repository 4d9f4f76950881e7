# Callers stay shut out after a flood

**Open.**

**Found by** an independent test of the latest fixes. After a flood at an open port, a caller is refused once for each flow that the subscriber has opened since, and so never gets in.

**How it shows.** `flow_limit` is 400. 600 senders each send one datagram to a port that PCP has mapped, which fills the room for inbound flows. The home then opens 40 flows of its own, as in loading a page. A client calls its mapped TCP port for 20 s.

- Expected: The client gets in within a few seconds.
- Got: Every one of its SYNs is refused.

**Cause**, by reading. `to_end` (keel-cgnat/src/node/floods/callers.rs) ends one stray for each refusal. But the limit is on the subscriber's total, which its own flows have taken over that limit, so one place is not enough. It takes as many refusals as the home has opened flows.

**Test.** `home-callers-stay-shut-out-after-a-flood-if-the-subscriber-has-opened-flows`, which is expected to fail, in `open-bugs/cases`.
