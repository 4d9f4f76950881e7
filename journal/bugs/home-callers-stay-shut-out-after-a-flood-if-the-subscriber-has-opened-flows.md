# After a flood, callers stay shut out if the subscriber has opened flows

**Mended.** It was in no release.

**Found by** an independent test of [the fix for one-way flows](mix-one-refused-caller-ends-half-of-the-one-way-flows.md). With 40 flows of the home's own, a client was still refused after 20 s.

**Cause.** One stray ended for each refusal. But the limit is on the subscriber's total, which its own flows had taken beyond that.

**Fix.** As many more end as it is over the limit.

**Test.** `more_end_for_the_flows_that_the_subscriber_has_opened_since_unless_that_makes_no_room`.

**Cost.** None.
