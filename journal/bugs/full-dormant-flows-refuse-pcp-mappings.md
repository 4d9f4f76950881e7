# Dormant flows did not give way to a PCP mapping

**Mended.**

**Found by** an independent test of full tables.

**How it showed.** After one kill, a subscriber with no live flow was refused a mapping, though it could open a plain flow.

**Cause.** That of [closed connections' ports](home-active-ftp-and-pcp-do-not-get-closed-ports.md).

**Fix.** The same. A static forward that the node takes up by itself still asks nobody to give way, but its first flow does.

**Test.** `pcp::sleepers_give_way_to_map_and_peer`.

**Cost.** None.
