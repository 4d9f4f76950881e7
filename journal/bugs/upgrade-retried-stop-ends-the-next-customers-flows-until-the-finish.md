# A retried Stop ends the next customer's flows until an upgrade is finished

**Mended.**

**Found by** an independent test of late RADIUS messages, before any release had it. In format 16, a stamped Stop with a delay of 2 ended flows that 0.3.0 left.

**Cause.** A delay is [now preferred to a stamp](acct-slightly-late-stop-ends-the-next-customers-flows.md), which made that Stop prompt. Format 16 cannot end flows by when they were opened, so it ended all.

**Fix.** In format 16, a report's time is the earlier of the two, as in 0.3.0.

**Test.** `a_stop_is_late_by_its_stamp_in_format_16`.

**Cost.** None.
