# A node that stutters keeps its ended flows open

- **What was seen.** A node was stopped for 115 ms in every 130, and lost no packet. After six timeouts 12 of 60 flows let their servers in, and 320 new flows were refused within the quota.
- **Cause.** Any gap of over 100 ms between two turns was a break, and breaks add up to outages.
- **Fix.** A gap counts only by what exceeds `cluster.hold_ms`, unless a packet went stale. See [expiry by credit](../0175-expiry-by-credit.md).
- **Tests.** `an_owner_that_stutters_gives_no_flow_more_time`.
