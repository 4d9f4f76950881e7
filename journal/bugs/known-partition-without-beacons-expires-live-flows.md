# A partition without beacons expires live flows

A review found it, and it was written down as a limit. An independent test showed it on `cd59793f`.

- **Seen.** Both sides stayed in the routes. 99 of 200 flows that never stopped sending came back on other ports.
- **Cause.** Each shard got some of its packets, and so saw no outage.
- **Fix.** While two or more lost peers may be in the routes, overdue flows are kept dormant. [0160](../0160-partial-outages.md) has the options and the cost.
- **Test.** `partial_outages` in `keel-functions`; `partition::sides_that_both_stay_in_the_routes_suspect_that_and_know_it_once_they_meet`; in the lab, `outages::flows_keep_their_mappings_while_both_sides_of_a_partition_stay_in_the_routes`.

**An independent test of the fix** found two faults of its making, both while two nodes were dead. Before `keel upgrade finish` a dormant flow has no mark, so its mapping let strangers in to 20 of 20 subscribers. And a dormant tunnel kept 8 of 8 neighbours from its far end.
The first kind is not kept on suspicion: `an_open_port_is_not_kept_on_suspicion_…`. Nor at first was a tunnel, so a partition ended it.
It is now kept, and gives way to a neighbour once its timeout and its rest have passed: `tunnels::one_outlasts_a_partition_unless_…`.

It also found two gaps. `partition::they_know_it_too_under_steering_and_if_only_one_link_is_mended` has both.
- If one link returned 2 s before the others, a relay ended the absence before the peer's own heartbeat came. The partition was then never known, and 26 to 31 of 120 streams to silent subscribers were lost.
  A peer that is alive behind a relay, and still unheard a second later, now counts as having been cut off.
- Under `direct` steering both sides stay in the routes although a named pool goes by ECMP, and a steered cluster never counted a partition. 50 of 120 streams were lost.
  It now does, for all flows. To pick out the unsteered ones would not do, since BGP and `keel steer` may be cut off by the same partition, and no node sees that. To have the lighter side leave would stop shards that now go on.
  The cost is that idle steered flows have one more timeout after a partition.
