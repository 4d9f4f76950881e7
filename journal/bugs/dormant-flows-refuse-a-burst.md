# Dormant flows refuse a burst that is within its quota

- **What was seen.** While a zone was down, subscribers with no live flow opened 150 of their 256 at once. 537 of 900 were refused.
- **Cause.** Dormant flows counted against the quota, and gave way only at their own alarms. They also gave way unasked at seven eighths, so a cut ended the flows of a subscriber who was near its limit.
- **Fix.** Sleepers count against no quota of flows, and a new flow ends those whose port, block, record or entry it lacks, and no others. See [expiry by credit](../0175-expiry-by-credit.md).
- **Tests.** `sleepers_fill_no_quota_of_flows_…`, the four after it, and `a_cut_keeps_the_flows_of_a_subscriber_that_is_near_its_quota`.
