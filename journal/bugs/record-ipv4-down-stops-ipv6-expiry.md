# Nothing expires while the routers seem lost, though packets pass

Found by an independent check of recorded traffic. BIRD was killed on one side's only router, whose kernel kept its routes. A subscriber with at most 20 live flows and a quota of 64 got 64 flows and then none, and flows that had been idle for six timeouts let their servers in.
So did IPv6 while only IPv4 was down, and hairpins while the outside router was.

- **Cause.** With no session of BFD over IPv4 on one side, every shard counts a whole outage. That spares every record with no regard for room, since no flow was thought to open in one.
- **Fix for the lockout.** If a shard lacks only its routes, and has more flows than when it lost them, those that have had a packet since give way at seven eighths, as in a cut. They are the only ones of which there is no end.
  The others are all kept, as before, and so is every flow of a shard in which none opens.
- **Tests.** `outages::flows_that_come_and_go_while_the_routers_seem_lost_fill_no_quota` and `no_flow_gives_way_in_an_outage_in_which_none_opens`, in `keel-functions`.
- **Cost.** If only the outside router is lost, subscribers' futile attempts can push out a flow that had a packet in the outage and then none for a whole timeout.
- **Still open.** While BFD is down and packets pass all the same, idle flows let their far ends in: `open_bug_an_idle_flow_ends_while_the_routers_only_seem_lost`. That some flows' packets pass does not show that another's could,
  so to go by them would end live flows behind a router that is really down.
  Where only IPv4 is down, a cut of its routes would close IPv6's flows in time. It was not built, since IPv4's flows, which an outage keeps whatever their room, would then be lost wherever that is short.
