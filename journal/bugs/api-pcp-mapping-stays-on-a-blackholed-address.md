# A PCP mapping stayed on a blackholed address

**Mended.** An independent test of the API and the connectors flooded the address of a subscriber with a mapping. Ten of ten new flows from that port left from the blackholed address.

**Cause.** A blackhole ended flows, and not the leases that give new flows their port.

**Fix.** It ends the leases first.

**Test.** `a_port_that_nat_pmp_has_mapped_leaves_a_blackholed_address`.

**Cost.** A second walk through the shard for each blackhole.
