# A rebuild that added IPv6 lost nine forwards in ten

**Mended.** An independent test of the operator's tools rebuilt a cluster as the manual says, with `[ipv6]` added. Nearly every subscriber had another address.

**Cause.** With lanes, the founding pool is dealt in one order with IPv6 and in another without. `nat.placement` did not say which.

**Fix.** It has `dealt_for_ipv6`, which the policy and the cluster's spec keep if it differs from the default. A founding that would misplace a forward is refused. See [0540](../0540-the-stored-policy-is-the-only-truth.md).

**Test.** `after_any_changes_the_file_that_is_shown_starts_a_node_and_founds_the_same_cluster`, and `a_file_that_would_misplace_a_forward_is_told_apart_and_founds_nothing`.

**Cost.** In a cluster that gained IPv6 in this way, a card cannot tell the worker of IPv4 from outside, so those packets pass between workers. A rebuild without the table regains that.
