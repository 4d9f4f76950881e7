# Asking about a subscriber that is moving stops a node

**Mended.**

- **Found by** an independent test of fixed addresses.
- **What was seen.** `keel subscriber` or `keel explain`, asked while a layout moved the subscriber to another shard, panicked the old shard's owner. A read-only key was enough.
- **Cause.** A question named its shard by an older policy, or by a flow that was left there. That shard counted the free blocks of the subscriber's new address, which it does not have.
- **Fix.** [0510](../0510-a-shard-acts-only-for-its-subscribers.md). A shard says nothing of the room of a subscriber that is elsewhere. `keel explain` steers its packet again in the step that rehearses it, and asks again if the shard has changed.
- **Test.** `moved::its_old_shard_says_nothing_of_its_room`, and `together`, which now asks every shard before each page of a `--rejudge`.
- **Cost.** A `keel subscriber` that straddles the change fails, and has to be run again.
