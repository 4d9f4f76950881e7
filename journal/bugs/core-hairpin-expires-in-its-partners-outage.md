# A hairpin expires in the outage of its other shard

An independent test of the core found it, on `cd59793f`.

- **Seen.** One subscriber streamed to another through a partition. If the shard of the sender stopped, the stream never arrived again. Under `direct` steering the same went for any hairpin between the two sides.
- **Cause.** A hairpin is two records in two shards. The stopped shard dropped the packets, and only it noted an outage.
- **Fix.** A shard with a holder out of reach is an outage for the hairpins to it. [0160](../0160-partial-outages.md) has the options and the cost.
- **Test.** `partial_outages::a_shard_that_has_stopped_keeps_the_hairpins_to_it_and_no_other_flow`, and `partition::a_side_whose_beacons_say_that_it_has_left_the_routes_is_not_suspected`.
