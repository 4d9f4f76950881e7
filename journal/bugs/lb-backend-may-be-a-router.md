# A function's own packets reached a router

**Found by** an independent test of the balancer. With the inside router's address as a backend, clients' segments reached its BGP port.

**Cause.** The runtime looked at a packet's addresses only before the function rewrote it, and never at what it emitted.

**Fix.** It looks again afterwards, and at all that a packet, a tick or an expiry emits. **Left:** a function's own fast path, and a header that it splices in, are not looked at again. The balancer has neither.

**Test.** `simple::tests::nor_does_what_a_function_rewrites_or_emits`. **Cost.** Two more look-ups for each packet of such a function, and none for the NAT.
