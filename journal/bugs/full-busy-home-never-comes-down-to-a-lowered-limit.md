# A busy home never comes down to a lowered limit

**Open.**

**Found by** an independent test of [an earlier fix](full-second-change-of-customer-at-a-block-limit-gets-no-port.md), which missed it.

**How it shows.** `nat.block_limit` goes from 4 to 1. A home that keeps making short connections keeps 255 TCP ports, where 64 are due.

**Cause.** At its limit a subscriber takes the port of its oldest closed connection, which does not count as one more. So each port is renewed before it can expire.

**Why it is not mended.** Nothing was built. To refuse those ports would leave the home with no new connection until its surplus had rested, which takes minutes. Taking them only from the blocks that it is to keep needs a choice of those that lasts, and a search that passes over the others.

**Test.** `open_bug_a_busy_subscriber_comes_down_to_a_lowered_limit`, which is expected to fail.
