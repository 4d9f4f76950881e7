# `--rejudge` leaves a moved subscriber's old port open

**Mended.**

- **Found by** an independent test of fixed addresses.
- **What was seen.** With full-cone NAT and busy peers, a subscriber's old port stayed open for good after a layout had moved it, though `keel apply --rejudge` had succeeded.
- **Cause.** The old shard went on opening flows through the mapping, which flows in later pages still kept. A new flow got a slot that the pass had left behind.
- **Fix.** [0510](../0510-a-shard-acts-only-for-its-subscribers.md). A port invites nobody for a subscriber that is elsewhere, so one pass is enough.
- **Test.** `moved::its_old_port_lets_no_caller_in`, and `together`, which now calls such ports before each page.
- **Cost.** One look-up of a subscriber's shard for each flow that the outside opens through the NAT.
