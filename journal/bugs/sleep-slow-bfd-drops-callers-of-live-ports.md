# With slow BFD, invited callers of a busy port are dropped

**Mended.** It was in no release.

**Found by** an independent test of [the fix for slow BFD](core-slow-bfd-ends-flows-before-the-fault-is-seen.md). With no fault, 1,499 of 2,000 were.

**Cause.** Expiry now waits for as long as BFD takes, but counted as behind after a fixed second. Each caller then had to search the port's flows.

**Fix.** The two allow for BFD alike.

**Test.** `overdue::slow_bfd_keeps_no_caller_out_of_a_busy_port`.

**Cost.** None.
