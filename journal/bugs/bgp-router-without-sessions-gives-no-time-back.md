# A router without BGP sessions gives no time back

**Mended** from format 17.

- **Found by** the independent check of the promises, as what [an earlier fix](bgp-stays-down-after-a-link-returns.md) left open.
- **How it showed.** A router had BFD with every node, but no BGP session, and so no route to any. Remote endpoints that kept sending were shut out afterwards.
- **Cause.** The fault was only suspected, because the router may have static routes too, and the workers told of a router's packets only while its BFD was down.
- **Fix.** They also do so while its session is down. A node that has no session and has had no packet for a second says so in its heartbeats. The router's routes are lost while every node in the routes says that.
- **Weighed.** To go by the owner alone would give every flow time whenever one node's session is down, though the others then get its packets and hand them off.
- **Tests.** `a_router_with_no_bgp_session_starves_a_node_that_it_sends_nothing` in `keel-wire`, and `forwarding::a_router_without_bgp_is_lost_while_every_node`. Neither compiles without the fix. On a lab, `flows_keep_their_mappings_while_the_routers_take_no_session` now has the servers speak first.
- **Cost.** One byte in a heartbeat. While a session is down, that node's workers note each frame's sender. With static routes, failed sessions and no inbound traffic at all, flows are kept until a packet comes.
