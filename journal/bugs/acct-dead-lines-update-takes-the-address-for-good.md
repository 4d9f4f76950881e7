# Without stamps, a dead line's update takes the address for good

**Mended.**

**Found by** an independent test of [the new order of sessions](../0530-who-had-an-address-when.md), before any release: the dead line's Stop ended the present customer's flows, and his own Stop ended none.

**Cause.** An older session could displace the known one by `Acct-Delay-Time` alone, but the known one could take the address back only by a stamp.

**Fix.** Any report of it that is no older than the displacement takes the address back.

**Test.** `the_present_customer_takes_the_address_back_from_a_dead_line_without_stamps_too`.

**Cost.** None that can be measured.
