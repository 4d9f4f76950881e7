# A TFTP request opened its port to other hosts

**Mended.**

**Found by** an independent test of homes' gateways and PCP.

**How it showed.** With shared mappings, any port of any host that the inside port later sent to got in.

**Cause.** The gateway gave the whole mapping address-dependent filtering.

**Fix.** The mapping has its class's filtering. The request's own flow admits its server, for a minute after the subscriber last sent on it. See [0550](../0550-an-invitation-is-a-flow-that-one-call-takes-over.md).

**Test.** `gateways::a_tftp_request_admits_only_its_server_and_only_for_a_minute`.

**Cost.** While any class has the gateway, a datagram from outside that nothing else admits takes one more look-up.
