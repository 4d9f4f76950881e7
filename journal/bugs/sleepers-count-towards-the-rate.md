# Sleepers bring a subscriber under its rate limit

- **What was seen.** After a fault, a subscriber with no live flow was refused part of a burst that it would otherwise have been allowed.
- **Cause.** A subscriber is metered once it has `subscribers.new_flows_per_s` records, and its sleepers and their mappings counted among them.
- **Fix.** Its entry counts the records that may be there only for sleepers, and the meter leaves those out.
- **Test.** `sleep::sleepers_do_not_count_towards_the_records_from_which_a_subscriber_is_metered`
