# PCP told a restarted client to wait half an hour

**Mended.**

**Found by** an independent test of homes' gateways and PCP, and a reading of RFC 6886 and RFC 6887.

**How it showed.** A request with a new nonce got `NOT_AUTHORIZED` for 1,800 s, though the old mapping had 120 s left. NAT-PMP was refused a port that PCP had mapped, and its request to end all mappings succeeded with ports left open. A suggested IPv6 address failed a request, and one for all ports got the wrong code.

**Cause.** A failure was only a code, and NAT-PMP was taken for a PCP client whose nonce is zero.

**Fix.** `Failure::Anothers` has the time that is left, and a wish says whether it has a nonce. The other answers follow the RFCs.

**Test.** In `pcp::`: `a_client_with_another_nonce_is_told_how_long_the_mapping_lasts`, `nat_pmp_ends_all_that_it_can_and_says_if_a_port_stays_open` and `a_suggested_address_of_ipv6_is_only_a_hint`. Two older tests asserted the wrong codes, and now assert the RFCs'.

**Cost.** None.
