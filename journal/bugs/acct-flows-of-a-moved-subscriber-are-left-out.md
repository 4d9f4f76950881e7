# `keel flows --subscriber` leaves out the flows of a subscriber that has moved

**Mended.**

**Found by** a reading of the code. `keel flows kill --subscriber` missed the same flows.

**Cause.** Both ask only the subscriber's shard. When a change moves it, its flows stay in the old one until `--rejudge` has ended them.

**Fix.** They ask every shard until a node says that this `--rejudge` is finished. The policy only says that it was made with one, and a read-only key cannot ask etcd.

**Test.** `every_shard_is_asked_about_a_subscriber_that_may_have_moved`.

**Cost.** For half a minute after a `--rejudge`, such a question reads every shard. Nodes of 0.3.0 never say that it is finished.
