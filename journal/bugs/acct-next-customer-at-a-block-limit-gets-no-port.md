# The next customer at a block limit got no port

**Mended.**

**Found by** an independent test of the latest fixes.

**How it showed.** With `block_limit = 1`, one customer's closed connections filled the block. The next could open none until those ports had rested.

**Cause.** The last customer's ports are set aside where the next cannot take them back, but their blocks counted against its limit.

**Fix.** The occupancy counts the ports that are set aside. The limit is higher by as many blocks as they would fill, and at most twice as high.

**Test.** `the_last_customers_ports_do_not_use_up_the_next_ones_block_limit`.

**Cost.** An address can have twice its `block_limit` after a change of customer, and keeps a further block until its ports there are free. With a limit of 0 beside a deterministic range, it gets no further block, so the next customer still waits if the range is full.
