# A layout had more subscribers than its shards took

**Mended.** An independent test of fixed addresses laid 2,048 subscribers out on four addresses, with `subscribers.max` at 5,000. 456 got no port.

**Cause.** Each shard had room for an even share, and a layout puts all of an address's subscribers in one.

**Fix.** Each has room for the tied subscribers of the fullest, beside its share of the rest. If there are more tied ones than `subscribers.max`, it has room for its proportion of that. `flows.max` is still split evenly, as the manual says.

**Test.** `a_shard_has_room_for_all_the_subscribers_that_a_layout_puts_there`.

**Cost.** With such a layout, every shard's table of subscribers is as large as the fullest one needs.
