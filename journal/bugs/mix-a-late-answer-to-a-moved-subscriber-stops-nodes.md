# A server's late answer to a moved subscriber stops one node after another

**Mended.**

- **Found by** an independent test of features in combination.
- **What was seen.** With default settings, a second SYN-ACK to a subscriber that had just been given 1:1 NAT in another shard panicked the old shard's owner, and then its successor.
- **Cause.** `open_by_answer` judged the pending SYN as a packet from inside. Such a packet is steered by its subscriber, and so is always in the right shard. This one had come from outside.
- **Fix.** [0510](../0510-a-shard-acts-only-for-its-subscribers.md). It goes through `admit_again`, which asks whether the shard still has the subscriber.
- **Test.** `moved::a_late_answer_opens_no_connection`.
- **Cost.** None to speak of.
