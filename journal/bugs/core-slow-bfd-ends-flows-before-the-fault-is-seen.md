# Slow BFD ends flows before their fault is seen

**Mended.**

- **Found by** an independent test with FRR's default timers, 3 x 300 ms.
- **How it showed.** Connections that had up to 0.6 s left when a router failed were gone, though their keepalives had been sent in time.
- **Cause.** The allowance for seeing a fault was a constant 300 ms.
- **Fix.** It grows by as much as the node's slowest detection time exceeds 50 ms. The routers' does not count: it follows the failure timeout, and peers notice a silent node first. A session that is down counts with the time that it last had. The far end is still shut out at the deadline: only the record stays.
- **Test.** `outages::a_flow_outlasts_a_fault_that_slow_bfd_shows_only_after_its_timeout`.
- **Cost.** With those timers a record's room is free 0.85 s later, and a fault may give time to flows that ended so much before it.
