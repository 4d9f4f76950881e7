# A reused port repeated the ends of a connection in TIME-WAIT

**Mended.**

**Found by** an independent test of homes' gateways and PCP.

**How it showed.** A subscriber that was short of ports used two servers by turns. A port went from the first to the second and back within a second, and one connection in fifteen hung.

**Cause.** Only a port's last connection was compared with the new one. Its record went when the port was taken.

**Fix.** A record without a port stays for what is left of the 60 s. It is of a former connection's class, so it counts against its subscriber in the table's reserve, outlives a failover, and needs no new format.

**Test.** `reclaim::no_server_sees_the_same_ends_within_a_minute_whoever_has_had_the_port_since`.

**Cost.** One record for up to 60 s, and three look-ups, for each port that is taken back. A subscriber that is out of ports can open as many connections to one server in a minute as it has ports, and is then refused at once.
