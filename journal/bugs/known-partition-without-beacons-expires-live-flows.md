# A partition without beacons expires live flows

A review found it, and it was written down as a limit. An independent test showed it on `cd59793f`.

- **Seen.** Both sides stayed in the routes. 99 of 200 flows that never stopped sending came back on other ports.
- **Cause.** Each shard got some of its packets, and so saw no outage.
- **Fix.** While two or more lost peers may be in the routes, overdue flows are kept dormant. [0160](../0160-partial-outages.md) has the options and the cost.
- **Test.** `partial_outages` in `keel-functions`; `partition::sides_that_both_stay_in_the_routes_suspect_that_and_know_it_once_they_meet`; in the lab, `outages::flows_keep_their_mappings_while_both_sides_of_a_partition_stay_in_the_routes`.

**An independent test of the fix** found two faults of its making, both while two nodes were dead. Before `keel upgrade finish` a dormant flow has no mark, so its mapping let strangers in to 20 of 20 subscribers. And a dormant tunnel kept 8 of 8 neighbours from its far end.
Neither kind is now kept on suspicion: `an_open_port_is_not_kept_on_suspicion_…` and `one_that_has_ended_keeps_no_neighbour_out_…`. It would be better to have the tunnel give way.

It also found two gaps, for which no fix has been tried:
- If one link returns 2 s before the others, a relay ends the absence before the peer's own heartbeat comes. The partition is then never known, and 26 to 31 of 120 streams to silent subscribers were lost.
- Under `direct` steering both sides stay in the routes although a named pool goes by ECMP, and a steered cluster never counts a partition. 50 of 120 streams were lost.
