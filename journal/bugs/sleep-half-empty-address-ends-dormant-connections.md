# Connections that are owed an outage's time give way on a half-empty address

**Mended.** It was in no release.

**Found by** an independent test of [the fix for full pools](full-dormant-flows-use-up-the-pool.md). With 30 of 64 blocks free, each SYN that was sent into a router's outage ended one of its home's connections.

**Cause.** A home's sleepers gave up a port before it got a further block, even those that were live when the fault began.

**Fix.** Those give way only to a flow that would otherwise be refused.

**Test.** `sleep::but_no_flow_that_is_owed_the_time_of_an_outage_gives_way_while_a_block_is_free`.

**Cost.** None.
