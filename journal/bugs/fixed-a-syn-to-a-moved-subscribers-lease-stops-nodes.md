# A SYN to a moved subscriber's PCP mapping stops one node after another

**Mended.**

- **Found by** an independent test of fixed addresses.
- **What was seen.** A subscriber with a PCP mapping was given 1:1 NAT in another shard. A caller's repeated SYN, between the policy's coming into force and the pass of `--rejudge`, panicked the old shard's owner, and then its successor. Both copies of other subscribers' flows were lost.
- **Cause.** The old shard went on acting for a subscriber that the policy had put elsewhere. It let the SYN replace a connection, and looked the subscriber's new address up among its own.
- **Fix.** [0510](../0510-a-shard-acts-only-for-its-subscribers.md). A new connection on a flow's ends is admitted only if the shard still has its subscriber, and the look-up of an address can fail.
- **Test.** `moved::a_syn_to_its_lease_replaces_no_connection`, `moved::no_port_of_another_shards_address_is_free`, and `together`.
- **Cost.** One look-up of a subscriber's shard for each SYN on the ends of a live flow.
