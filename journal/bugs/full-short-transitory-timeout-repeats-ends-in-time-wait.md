# A short closing timeout repeated ends that were in TIME-WAIT

**Mended.**

**Found by** an independent test of full tables.

**How it showed.** With `timeouts.tcp_transitory_s = 5`, a home that was out of ports got a resting port for the very server that had closed on it eight seconds before.

**Cause.** A record that rests was taken to have closed over a minute ago, which holds only with the default timeout.

**Fix.** Its age is the closing timeout and the part of the rest that has passed.

**Test.** `reclaim::nor_does_one_see_them_if_the_closed_connections_port_rests_by_then`.

**Cost.** None.
