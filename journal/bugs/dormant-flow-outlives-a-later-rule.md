# A dormant flow passes a later rule

- **What was seen.** While a zone was down, 12 of 12 flows that had timed out before a drop rule was applied passed it both ways.
- **Cause.** Its subscriber took it up with the verdict that it had.
- **Fix.** A flow wakes only by today's rules, with a place in its quota, and is logged again. See [expiry by credit](../0175-expiry-by-credit.md).
- **Tests.** `a_sleeper_wakes_only_by_todays_rules` and its neighbours in `sleep.rs`, for each kind of flow and for the load balancer.
- **Missed at first.** Sleepers still kept a mapping's old filtering, or a removed forward's port, for themselves and for new flows. Real clients showed it. Such a mapping now ends with its sleepers: `sleepers_keep_no_filtering_that_has_been_made_stricter`, `no_sleeper_wakes_on_the_port_of_a_forward_…`.
