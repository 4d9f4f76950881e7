# Flows expire on nodes that are short of CPU

- **What was seen.** Six nodes that shared three CPUs with three busy loops lost streams that had a timeout of 3 s.
- **Cause.** Partly the case itself: its server ran on those CPUs, and fell silent for longer than the timeout. With that checked, the release before this fix passed it too. But by reading, a shard that dropped stale packets counted that time against its flows.
- **Fix.** A turn in which a packet went stale in the gate is a break, and breaks add up. Any failover lets flows sleep. See [expiry by credit](../0175-expiry-by-credit.md).
- **Tests.** `an_owner_that_keeps_dropping_stale_packets_has_an_outage`.
