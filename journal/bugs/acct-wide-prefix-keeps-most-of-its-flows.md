# A Stop ends the flows of only 256 subscribers in a prefix

**Mended.**

**Found by** a review of the code. With a /48 and a `subscriber_length` of 64, all but the first 256 networks kept their flows for the next customer.

**Cause.** Each subscriber needed a session's record, and 65,536 for one customer are too many.

**Fix.** The rest share one record, which has the prefix's name. When that says that flows must end, each shard's owner looks its part of the subscribers up. The first 256 keep their records, so an upgrade loses no history.
To make records only for those that have flows would have let one customer use up `subscribers.max_sessions`.

**Tests.** `every_subscriber_of_a_prefix_has_exactly_one_record`, and the lab's `a_change_of_customer_ends_the_flows_of_every_subscriber_in_a_prefix`.

**Cost.** A change of such a customer takes up to 65,280 look-ups in the cluster, and needs every shard. The warning is gone, also before `keel upgrade finish`, when the limit still holds.
