# A flow expires while its routers come and go

- **Found by** fresh seeds of the simulator: `keel-sim --seeds 2701092460..2701092461 --outages`.
- **How it showed.** All five nodes lose their routers for 1.5 s in every 3.5. A TCP connection lost its port, though its end kept trying.
- **Cause.** The judge was right. The flow's last packet passed at 5,325 ms of the shard's clock, and its owner noted the end of an outage only at 5,423.
  That outage so counted as the first after the packet, and the next, from 6,605 to 8,945, did not start the timeout again. The flow got 3.8 s of service after it, of the 5 that it was owed. Cuts reckoned likewise.
- **Fix.** An outage or a cut that ends within a second of the last packet is the first only until another follows. What was left of it after the packet is too short to be an outage.
  To end an outage at any packet would not do, since some pass in a real one.
- **Tests.** `outages::such_a_flow_has_a_whole_timeout_after_the_next_outage` in `keel-state`, `partial_outages::a_packet_that_comes_before_its_router_…` in `keel-functions`, and the seed, in `keel-sim`.
- **Cost.** Such a flow, if idle, stays for up to one timeout more after a second outage.
