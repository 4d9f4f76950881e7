# NAT-PMP was told a port of the former address

**Mended.**

**Found by** an independent test with real clients.

**How it showed.** After an exclusion, natpmpc asked for a port that PCP had mapped. It printed the new address with the old port, and its callers reached a neighbour.

**Cause.** NAT-PMP is told of another client's mapping. Its answer has only the port, and nothing checked that this was on the address that it is told apart.

**Fix.** It is refused while that mapping is on an address that the subscriber would not get today.

**Test.** `pcp::nat_pmp_is_not_told_the_port_of_another_clients_mapping_on_a_former_address`.

**Cost.** It cannot map that inside port until the other client renews, or its lease ends.
