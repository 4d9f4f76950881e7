# FRR could leave a node without BFD, and so without routes, for good

**Found by** `routes_soon_return_after_the_links_have_failed`, once, when the host stalled the router just after BFD had come up. It passed 21 other times.

**Cause.** The router ends the session when its BFD goes down, and the node connects again 50 ms later. FRR 8.4 then sometimes runs no BFD for the new session, probably because it removes the old neighbour's after it has added the new one's.
The node announces nothing without BFD, and nothing ended that session.

**Fix.** A session that has lacked BFD for four seconds, while the node offers it, is ended, and the next begins a second later.

With `bfdd` stopped for 70 ms four times in a row, five times over, three labs of three had a node that stayed out. With the fix, five of five had all nodes back.

**Test.** `routes_return_to_frr_after_its_bfd_has_stalled`.
