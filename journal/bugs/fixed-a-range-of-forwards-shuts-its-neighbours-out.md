# A range of forwards shut its neighbours out

**Mended.**

**Found by** an independent test of fixed addresses and ranges.

**How it showed.** With one range of 50,000 ports, 85 of 20,000 subscribers got no port from a pool that was a third full.

**Cause.** Blocks that are kept for a range counted as free, so their address never seemed crowded, and even seemed the emptiest.

**Fix.** The plan lists the kept blocks of each address, and `free_blocks_on` leaves them out: for a first address, the reserve, `keel explain`, `keel pools` and the warning of a full address.

**Test.** `one_to_one::the_blocks_that_are_kept_for_a_range_are_not_free_for_others`.

**Cost.** One look into a tree for each new block, and a count of bits for each run of kept blocks on its address. A range that has most of an address now draws the warning of a full one.
