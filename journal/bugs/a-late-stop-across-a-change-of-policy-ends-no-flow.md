# A late Stop that comes after a change of policy ends no flow

**Found by** the independent check of the promises.

**Cause.** A flow's last packet is worked out from its deadline and its timeout, so no flow counted as silent from before the timeouts last changed. A late message about an earlier time then ended nothing: 8 of 8 flows stayed.
A node that started took the last `keel apply` of any kind for that change. So an edit that touched no timeout did the same if a node restarted too: 5 and 6 of 16 stayed.

**Fix.** A policy with `subscribers.max_sessions` remembers its former timeouts, and a flow's last packet is the latest that any of them allows. [The design](../0401-when-a-flow-was-last-used.md#after-a-change-of-timeouts) says what is still in doubt.

**Tests.** `a_late_stop_tells_the_customers_apart_across_any_change_and_a_restart`, which replaces an expected failure, and in the lab `a_late_stop_tells_the_customers_apart_after_new_timeouts_and_restarts`.
