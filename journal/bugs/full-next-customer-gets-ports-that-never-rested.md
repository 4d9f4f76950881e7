# The next customer got ports that had never rested

**Mended.**

**Found by** an independent test of [an earlier fix](full-second-change-of-customer-at-a-block-limit-gets-no-port.md), which caused it.

**How it showed.** With `nat.block_limit = 1` and two changes of customer, 20 of the third one's 30 ports had been the second's four seconds before.

**Cause.** A port was freed for a new connection, [which drew another](full-lowered-block-limit-repeats-ends-in-time-wait.md). It stayed free, with no record that a Stop could set aside.

**Fix.** The same: the connection takes that port.

**Test.** `reclaim::beyond_its_limit_a_subscriber_gets_the_very_port_that_was_freed_for_it`, which checks that no port comes free.

**Cost.** None beyond that fix's.
