# NAT-PMP named an address that the mapping was not on

**Mended.**

**Found by** an independent test of homes' gateways and PCP.

**How it showed.** With one address excluded, three in four of its homes were told an address that their mapping then was not on. Their callers reached nobody, or a neighbour.

**Cause.** The answer stored nothing. A subscriber with no ports whose usual address is unfit gets the emptiest, and that changes with every block.

**Fix.** The address that was named is stored with the subscriber's epoch, and `first_address` prefers it. See [0551](../0551-each-pcp-client-has-its-own-epoch.md).

**Test.** `pcp::a_home_is_put_on_the_address_that_nat_pmp_has_named`.

**Cost.** One record for each subscriber that speaks PCP or NAT-PMP, and one look into a tree for a subscriber's first port.
