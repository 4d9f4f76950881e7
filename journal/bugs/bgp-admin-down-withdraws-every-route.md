# BFD's AdminDown withdrew every route

**Mended.** A reading of the new protocols against their specifications found that a router which turned BFD off for maintenance lost all its routes to Keel.

**Cause.** The node announced only while BFD was up. RFC 5882, section 3.2, says that AdminDown is no failure of the path.

**Fix.** A node that could serve goes on announcing to such a router, for as long as that answers ARP.

**Test.** `a_router_that_turns_bfd_off_keeps_its_routes`.

**Cost.** That router then notices a dead node only after the hold time.
