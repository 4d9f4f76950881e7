# The next customer gets the last one's held-down port

**Mended.**

**Found by** an independent test of features in combination: ten of ten next customers that used the same inside port were put on their predecessors' external ports, and got all that the old peers sent.

**Cause.** A Stop ended flows as a timeout would, so their ports rested under the keys of their inside ends. An inside end gets its own resting port back. The same held for a PCP mapping's.

**Fix.** A handover sets aside every unused port of the subscriber, also those that were resting already. They rest where no inside end finds them.

**Test.** `the_next_customer_gets_no_port_that_the_last_one_had` and `nor_can_it_ask_for_the_port_of_the_last_ones_mapping`.

**Cost.** A customer who reconnects draws new ports, while the old ones rest.
