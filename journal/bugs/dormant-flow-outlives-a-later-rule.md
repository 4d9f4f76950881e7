# A dormant flow passes a later rule

- **What was seen.** While a zone was down, 12 of 12 flows that had timed out before a drop rule was applied passed it both ways.
- **Cause.** Its subscriber took it up with the verdict that it had.
- **Fix.** A flow wakes only by today's rules, with a place in its quota, and is logged again. See [expiry by credit](../0175-expiry-by-credit.md).
- **Tests.** `a_sleeper_wakes_only_by_todays_rules` and its neighbours in `sleep.rs`, for each kind of flow and for the load balancer.
