# Marked flows gave way too soon, and rested twice

An independent test of [the marks on dormant flows](core-router-blip-opens-every-dormant-flow.md) found both, before any release had them.

| Seen | Cause | Fix | Test |
|---|---|---|---|
| A zone died and its takeover was 2.5 s late. Subscribers with 48 of 64 ports lost a third of their kept flows | The mark puts the deadline off to the end of what the outage gave. That read as a packet during the cut, and such flows give way at half | A marked flow has had no packet that counts, unless after the shard's last outage | `partial_outages::the_time_that_an_outage_gave_…` |
| One timeout after a dead node returned, tunnels that had long ended kept neighbours out for a whole rest | By then they were overdue and not dormant, so their rest began anew | The mark counts then too | `tunnels::one_that_has_slept_through_its_rest_…` |

Both tests failed without their fixes.

**Cost.** After an outage, the flows that were dormant before it stay until seven eighths of their room is used.

**Not tried.** By reading, a router's cut that ends while two nodes are dead puts deadlines off in the same way, and so does an outage that the shard has forgotten, a longest timeout later. Those flows still give way at half.
