# An FTP server could call long after its minute

**Mended.**

**Found by** an independent test of homes' gateways and PCP.

**How it showed.** After one transfer, the server's address still got in 70 s later, and each SYN began the time again.

**Cause.** The port had address-dependent filtering, which admits a host while any flow with it lives, even one that the host opened. Any shared port also admits a new connection on the ends of an old one.

**Fix.** The invitation has a port of its own, and the one call takes over its record. Nothing but a SYN fits an invitation, so its minute cannot be prolonged. See [0550](../0550-an-invitation-is-a-flow-that-one-call-takes-over.md).

**Test.** In `gateways::`: `a_command_admits_one_call_whatever_the_filtering` and `nothing_from_the_servers_port_0_prolongs_its_minute`.

**Cost.** While any class has the gateway, a SYN from outside that has no flow takes one more look-up. A transfer takes one record, where it took four.
