# A function's own packets reached a router

**Mended.** **Found by** an independent test of the balancer. With the inside router's address as a backend, clients' segments reached its BGP port.

**Cause.** The runtime looked at a packet's addresses only before the function rewrote it, and never at what it emitted.

**Fix.** It looks again afterwards, and at all that a packet, a tick or an expiry emits. Later it also looked at a header that the function splices in. A fast path of the function's own was thought to be a further way round, but the guard never takes one.

**Test.** `simple::tests::nor_does_what_a_function_rewrites_or_emits`. **Cost.** Two more look-ups for each packet of such a function, a copy of each that it splices, and nothing for the NAT.
