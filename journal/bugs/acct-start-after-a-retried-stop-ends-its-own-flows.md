# The Start after a retried Stop ends its own customer's flows

**Mended.**

**Found by** an independent test of late RADIUS messages, before any release had it. After a Stop with an `Acct-Delay-Time` of 1, the next customer kept 0 of the 10 flows that it had opened just before its Start.

**Cause.** A delay may be rounded up, so such a Stop [leaves its account in the record](acct-slightly-late-stop-ends-the-next-customers-flows.md). The next Start then took the Stop for missing, and ended all that was open.

**Fix.** A bit in the record says that only the flows of the last second can be left. The Start ends those that were opened up to two seconds after the Stop. If its session began later than that and it is dated, it ends those that were left when it began.

**Test.** `the_start_after_a_retried_stop_ends_what_that_has_left_and_none_of_its_own_flows`.

**Cost.** None.
