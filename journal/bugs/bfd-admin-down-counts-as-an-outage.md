# BFD's AdminDown, or a crash of BIRD, counts as an outage

- **What was seen.** A router turned BFD off and went on forwarding. `keel status` said that all 18 shards were stalled and exited with 3. A subscriber with 128 ports and 20 DNS queries a second was refused, since none of its flows expired.
- **Cause.** A side with no session up over IPv4 had no router, whatever arrived.
- **Fix.** [A router is lost, in one family, only if its packets have stopped too](../0180-what-counts-as-a-lost-router.md). The warning names the family.
- **Tests.** In `keel-wire`, `a_router_without_bfd_is_lost_only_once_…` and the five after it. In `keel-cluster`, `control::forwarding`.
