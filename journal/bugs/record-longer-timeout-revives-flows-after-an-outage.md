# record-longer-timeout-revives-flows-after-an-outage

Found by an independent check of recorded traffic. Flows opened after an outage and fell idle, and their timeout was raised from 5 s to 60. Their servers were let in 10 s late.

- **Cause.** A record's last packet was taken to be its deadline less today's timeout, which put it before the outage. Cuts reckoned likewise.
- **Fix.** An owner notes when its function's settings change (`timeout_changes.rs`), and the middlebox keeps its last eight plans. A deadline that is too early for one plan was set under an earlier one, whose timeout then counts.
- **Tests.** `partial_outages::a_longer_timeout_revives_no_flow_…`, and `a_flow_that_has_had_a_packet_since_…` for the other direction.
- **First try.** It took the latest plan that began early enough. By reading, a shorter timeout that was rolled back would then have cut older flows' time after an outage: `a_shorter_timeout_that_was_taken_back_…`. Now the longest that fits counts.
- **Cost.** The memory of eight plans on each node. A flow with no packet since a raise gets its old timeout after an outage, and no longer the new one. No format changes.
- **Still open.** The next owner does not know when the change came: `open_bug_a_longer_timeout_revives_no_flow_at_the_next_owner`. It must not go by when it learned the policy itself, since a node that learned late would end live flows. The times and the old timeouts would have to be replicated.

**Mended since** by [expiry by credit](../0175-expiry-by-credit.md). The test is `a_longer_timeout_revives_no_flow_at_the_next_owner`.
