# An outage revives every flow that was tried in it

**Mended** for lost routers.

- **Found by** an independent test of full tables.
- **How it showed.** After the outside router had been away for five timeouts, 5.5 times the usual flows were live, and all new ones were refused for a timeout.
- **Cause.** A shard that has only lost a router goes on opening flows. A fault caught every deadline after its start, so those of all five timeouts got a whole one at its end.
- **Fix.** A flow gets nothing if it has never been answered, and its first packet went to the lost router a second or more into the fault. It still sleeps, so its subscriber keeps the mapping.
- **Weighed.** The last packet was used at first, which [took time from older flows](sleep-request-that-is-repeated-into-an-outage-gets-no-answer.md). To refuse such flows would drop packets whenever a router is wrongly taken for lost.
- **What is left.** In a partition whose sides both stay in the routes, flows do open and are answered. Those of all its timeouts that have kept their room are live afterwards.
- **Test.** `partial_outages::a_flow_that_was_only_tried_while_its_router_was_lost_gets_no_time_back`.
- **Cost.** If the router was lost only on its way back, the far ends of such flows get in for just their own timeout.
