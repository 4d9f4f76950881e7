# A router that reboots loses its flows

An independent test of the links to the routers found it, on `cd59793f`.

- **Seen.** One of two inside routers, each with its own routes, was down. 20 of 20 flows behind it expired.
- **Cause.** An outage was judged for a whole side, and the other router was up.
- **Fix.** Routes that most nodes have lost are an outage for the flows behind them. [0160](../0160-partial-outages.md) has the options and the cost.
- **Test.** `the_only_router_to_some_subscribers_is_missed_unless_every_node_misses_it` in `keel-wire`, and `partial_outages::a_lost_router_keeps_only_the_flows_that_lie_behind_it`.
