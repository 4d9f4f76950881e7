# With BGP, nothing passed for up to 27 s after a link's repair

The independent check of the promises cut the links between the nodes and the routers for 0.5 to 10 s. `keel status` showed nothing afterwards. With a UDP timeout of 6 s, flows were remapped.

**Causes.**
1. The router ends its session when BFD goes down. Its notification was lost with the link, and its later resets have an ordinary TTL, which the node ignores. So the node kept a dead session until its hold time was over.
2. BFD came back first, and the nodes took that for the fault's end. Flows then timed out while no route led to them.

**Fix.** When BFD goes down or up, the node sends a keepalive, and ends the session unless the router sends any segment within a second. The routes are back in 0.5 s with BIRD and 2.0 s with FRR, where BIRD's took 26.6 s (one run each).
A router with BFD but no session counts as one that may be sending nothing, so flows that time out meanwhile sleep.

They do not get that time back. For that the router would have to count as lost, and the workers tell of a router's packets only while its BFD is down. One that had static routes too would then hold every flow open for good. That is [since mended](bgp-router-without-sessions-gives-no-time-back.md).

**The first try** ended the session whenever BFD went down, as RFC 5882 has it, and connected at once when it returned. After a pause of the node, old BFD packets made that three sessions in 100 ms.
FRR 8.4 then never brought BFD up for that neighbour again, in three runs of three. With the fix above, 12 pauses did no harm.

**Tests.** `routes_soon_return_after_the_links_have_failed` and `flows_keep_their_mappings_while_the_routers_take_no_session`.
