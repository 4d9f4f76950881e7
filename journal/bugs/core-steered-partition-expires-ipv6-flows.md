# A partition under steering expires IPv6 flows

An independent test of the core found it, on `cd59793f`.

- **Seen.** With `bgp.steered_inside`, a partition stopped 33 of 72 IPv6, NAT64 and DS-Lite flows, and they expired.
- **Cause.** Both sides stayed in the routes, as if every packet went to its owner. IPv6 is always spread by ECMP, and so are realms.
- **Fix.** A cluster with either does not count as steered, so its lighter side leaves. [0160](../0160-partial-outages.md) has the options and the cost.
- **Test.** In the lab, `direct_steering::both_sides_of_a_partition_stay_only_if_the_inside_is_steered_too`.
