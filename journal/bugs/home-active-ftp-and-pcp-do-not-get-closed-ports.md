# Active FTP and PCP did not get the ports of closed connections

**Mended.**

**Found by** an independent test of homes' gateways and PCP.

**How it showed.** A subscriber whose ports were all held by closed connections could open new ones, but `EPRT`, `PEER` and `MAP` were refused.

**Cause.** None of them made the second attempt that a packet makes, before which closed connections and sleepers give way.

**Fix.** `in_freed_room` takes any attempt, and all four use it.

**Test.** `pcp::peer_and_map_get_the_ports_of_closed_connections`.

**Cost.** None.
