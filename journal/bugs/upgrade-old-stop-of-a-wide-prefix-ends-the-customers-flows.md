# After an upgrade, a dead line's Stop for a /48 ends the present customer's flows

**Mended.**

**Found by** an independent test of late RADIUS messages, before any release had it. The customer's Start had come under 0.3.0, and only the flows of its first 256 subscribers stayed.

**Cause.** 0.3.0 has no [shared record](acct-wide-prefix-keeps-most-of-its-flows.md). That began with the dead line's Stop, and took it for the present customer's.

**Fix.** The record of the prefix's first subscriber has the history. While that has another session for the latest, a message ends none of the flows that go by the shared record.

**Test.** The lab's `a_change_of_customer_ends_the_flows_of_every_subscriber_in_a_prefix`, whose last case has the same records.

**Cost.** The records look the same if only the first /56 has gone to a later customer. The dead line's flows beyond it then stay until they time out, or a later session's first message ends them.
