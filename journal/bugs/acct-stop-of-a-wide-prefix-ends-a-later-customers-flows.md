# A dead line's Stop for a /48 ends the flows of a later customer within it

**Mended.**

**Found by** an independent test of late RADIUS messages, before any release had it. With subscribers of /64, a customer who had been given a /56 of the dead line's /48 kept 0 of 5 flows.

**Cause.** The [record that a wide prefix's subscribers share](acct-wide-prefix-keeps-most-of-its-flows.md) hears only of messages about that very prefix, and it alone decided.

**Fix.** A handover leaves each subscriber whose own record has another session for the latest. It does the same for the shared records of the prefixes within and around this one, which it asks first.
To store each message in all those records would have cost up to 254 more for each customer.

**Test.** The lab's `a_change_of_customer_ends_the_flows_of_every_subscriber_in_a_prefix`, with a /56 and a /52.

**Cost.** A message that ends such flows takes one more round of questions, with up to 255 look-ups, and one for each subscriber that has flows.
