# An outage of IPv6 expires live flows

An independent test of the links to the routers found it, on `cd59793f`.

- **Seen.** IPv6 failed between the inside router and every node. 20 of 20 IPv6 and NAT64 flows expired.
- **Cause.** An outage was judged by IPv4 alone.
- **Fix.** Routes that most nodes have lost, in either family, are an outage for the flows behind them. [0160](../0160-partial-outages.md) has the options and the cost.
- **Test.** `a_node_without_its_ipv6_sessions_has_lost_its_routers_unless_every_node_has` in `keel-wire`, and `realms::outages` in `keel-functions`.
