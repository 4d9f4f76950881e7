# A lowered block limit repeated ends in TIME-WAIT

**Mended.**

**Found by** an independent test of [an earlier fix](full-second-change-of-customer-at-a-block-limit-gets-no-port.md), which caused it.

**How it showed.** After `nat.block_limit` went from 2 to 1, one connection in twenty repeated ends that its server had closed seconds before.

**Cause.** A closed connection's port was checked against the server and freed, but then only chose the block. Within the limit it is the only free port there. Beyond it there are others, and any was drawn.

**Fix.** The new connection takes that very port, in a deterministic layout too (`Ports::pick_port`).

**Test.** `reclaim::beyond_its_limit_a_subscriber_gets_the_very_port_that_was_freed_for_it`.

**Cost.** One branch for each new port. It was not measured.
