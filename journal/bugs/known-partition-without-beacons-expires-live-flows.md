# A partition without beacons expires live flows

A review found it, and it was written down as a limit. An independent test showed it on `cd59793f`.

- **Seen.** Both sides stayed in the routes. 99 of 200 flows that never stopped sending came back on other ports.
- **Cause.** Each shard got some of its packets, and so saw no outage.
- **Fix.** While two or more lost peers may be in the routes, overdue flows are kept dormant. [0160](../0160-partial-outages.md) has the options and the cost.
- **Test.** `partial_outages` in `keel-functions`; `partition::sides_that_both_stay_in_the_routes_suspect_that_and_know_it_once_they_meet`; in the lab, `outages::flows_keep_their_mappings_while_both_sides_of_a_partition_stay_in_the_routes`.
