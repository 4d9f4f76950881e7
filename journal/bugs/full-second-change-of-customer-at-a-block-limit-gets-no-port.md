# The second change of customer at a block limit got no port

**Mended.**

**Found by** an independent test of full tables.

**How it showed.** With `nat.block_limit = 1`, a customer had a second block in place of the last one's ports, and filled both for good. The customer after that got no port for a whole hold-down.

**Cause.** The limit was checked only as a block was drawn. A lowered limit had the same fault: a busy subscriber kept all its blocks full.

**Fix.** A subscriber with more blocks than its limit gets only the limit's ports, in the fullest block first (`nat/limited_blocks.rs`). A closed connection's port is still taken in its own block, or that could be freed before the port had rested.
Refusing every port of the surplus blocks was weighed. Closed connections would then have to give way in vain until those were empty.

**Test.** `sessions::nor_does_the_block_that_a_customer_has_had_in_their_place_use_up_that_of_the_next`, and `limits::a_subscriber_that_has_more_blocks_than_a_new_limit_keeps_to_its_ports_and_gives_the_others_back`.

**Cost.** One comparison for each new port. A subscriber that stays at its limit can keep its ports spread over the blocks that it has, until it is less busy.
