# Nothing expires while the routers seem lost, though packets pass

**Mended.** Both expected failures that this names went with [the rule for a lost router](../0180-what-counts-as-a-lost-router.md).

Found by an independent check of recorded traffic. BIRD was killed on one side's only router, whose kernel kept its routes. A subscriber with at most 20 live flows and a quota of 64 got 64 flows and then none, and flows that had been idle for six timeouts let their servers in.
So did IPv6 while only IPv4 was down, and hairpins while the outside router was.

- **Cause.** With no session of BFD over IPv4 on one side, every shard counts a whole outage. That spares every record with no regard for room, since no flow was thought to open in one.
- **Fix for the lockout.** If a shard lacks only its routes, and has more flows than when it lost them, those that have had a packet since give way at seven eighths, as in a cut. They are the only ones of which there is no end.
  The others are all kept, as before, and so is every flow of a shard in which none opens.
- **Tests.** `outages::flows_that_come_and_go_while_the_routers_seem_lost_fill_no_quota` and `no_flow_gives_way_in_an_outage_in_which_none_opens`, in `keel-functions`.
- **Cost.** If only the outside router is lost, subscribers' futile attempts can push out a flow that had a packet in the outage and then none for a whole timeout.
- **Fix for the verdict.** A flow whose time runs out while its shard has no routers is *suspended*: kept as before, but shut to its far end until its subscriber sends or the routers are back.
  If they are really down, that packet could not have come or could not have left. The same holds behind one lost router among several, which had the same fault. Nothing is written, so no format changes, and it holds beside 0.2.0.
  - The mark of a dormant flow would not do, since it outlasts the outage. So the owner remembers up to 65,536 suspended slots, and a shared port does not count those flows.
  - A far end that a forward or an open port admits anyway goes on with the suspended flow. To open another in its place would lose a live flow's counters.
- **Tests.** `outages::an_idle_flow_lets_nobody_in_while_…`, `the_time_that_one_loss_of_routers_gave_…` and `a_far_end_that_could_open_a_flow_…`.
- **Its cost.** As a router returns, a suspended flow drops its far end's packets until its owner has noted that: some 150 ms, or as long as that node's BFD is late. The flow is not harmed.
  An independent test of the fix showed that "late" has no bound. A router was away for two timeouts, and returned with IPv6 before IPv4, or with its kernel's routes before BIRD. Streams that only their far ends send stayed shut meanwhile, 16 of 16 and 48 of 48, where all had passed before the fix.
  That is open, as `open_bug_a_stream_goes_on_when_its_router_returns_in_part`. The fix was kept, since the old bug took one crash of BIRD and let packets in, while this takes a long outage with a partial return, and loses no mapping. Mending the IPv6 half takes what is described next.
- **Left open then,** and [since mended](../0180-what-counts-as-a-lost-router.md), as is the cost above. Once BFD is back, every suspended flow has its whole timeout again, for both ends: `open_bug_an_idle_flow_stays_shut_after_the_routers_only_seemed_lost`.
  `audit/run-kinds shared` showed that after a one-way partition, in two of three runs: 9 of 504 and 12 of 583 probes were let in, all after the mend. The cause was inferred. The one run before the fix held, so it may be new.
  A node gets the very same packets from a router that kept all its routes as from one that lost those of one silent flow, and echoes return in both cases. To leave the flow shut would end a stream to a silent subscriber in the second.
  Where only IPv4 was down, IPv6's own sessions do tell. To go by them takes a second record of service in the shard's notes, and a node without IPv4 routers does not look for partitions. It was not built.
