# A scan of a range used up the block limit

**Mended.**

**Found by** an independent test of fixed addresses and ranges.

**How it showed.** After one SYN to each of 1,000 forwarded ports, the subscriber could open no TCP connection for six minutes.

**Cause.** The blocks of forwards were left out of its count only while they had a free port.

**Fix.** `blocks_filled_by_forwards` names the others, for `nat.block_limit`, the reserve and a layout's overflow.

**Test.** `one_to_one::the_blocks_that_callers_fill_in_a_range_are_not_of_its_subscribers_limit`.

**Cost.** A subscriber with a range looks at each taken block of that when it draws a new block.
