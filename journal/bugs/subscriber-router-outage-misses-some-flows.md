# A router's outage ends flows between subscribers, and flows to a realm's addresses

Found by an independent test of what subscribers do. Each lost 20 of 20 streams in an outage of one of two routers that outlasted their timeout.

- **Cause.** A cut took every far end that is no stranger for a hairpin's, and no other. But a server whose address some realm also uses lies behind an outside router.
  And without NAT another subscriber is a stranger, whose packets need its own inside router, its shard, and the outside router that sends them back.
- **Fix.** `crosses` asks `is_hairpinned`, as forwarding does, and knows those three needs.
- **Tests.** `partial_outages::without_nat_a_flow_between_subscribers_…` and `realms::outages::a_server_lies_behind_its_outside_router_…`.
- **Cost.** None.
