# A port in a block across two deterministic ranges was "nobody's"

**Found by** an operator's week of work by the manual, in a migration with nftables as the old box.

**Cause.** `keel who` looked only for a range that had the port's whole block, since Keel uses no other. But the same answer gave the subscriber's whole range, collectors are sent that, and an appliance with the same layout uses all of it: 12 of 1,024 flows got a proved "nobody".

**Fix.** A search for a block finds every range that touches it, and the answer keeps those that have the port. Test: `a_port_is_named_by_the_layout_of_its_time`.

The same week found `keel subscriber` and `keel explain` counting the whole address's free blocks as free for a subscriber with a range. They now count what its range and its overflow allow. Test: `a_subscriber_is_told_only_of_the_free_blocks_that_it_can_get`.
