# `keel steer` ignored fixed addresses

**Mended.** An independent test of fixed addresses gave a subscriber an address of another shard, and parted the cluster. The subscriber's packets went to the wrong side.

**Cause.** The agent worked out shards from the cluster's spec alone, and so by the low 16 bits of each address.

**Fix.** It also follows the policy, and keeps a second map of the subscribers that are tied or pinned. Over 16,384 pinned ones would take an entry each, and are left to ECMP.

**Test.** `a_router_is_told_the_shard_of_each_subscriber_that_has_followed_an_address_or_is_pinned`, and `subscribers_are_steered_after_their_fixed_addresses_and_back`.

**Cost.** The router makes two more checks of the source, and one more look-up, for each packet. The agent reads each version of the policy.
