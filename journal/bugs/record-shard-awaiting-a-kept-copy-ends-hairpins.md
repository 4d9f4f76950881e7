# Hairpins expire while their other shard waits for a kept copy

Found by an independent check of recorded traffic. A backup was paused for two timeouts, and its owner crashed and restarted before the new copy was complete. 13 of 120 hairpin streams were lost.

- **Cause.** A shard counted as stopped only if a holder's node was out of reach. Here the owner's node was back, and the paused one was only in the entry's past.
- **Fix.** While any node is out of reach, a holder that has ended counts too, and so does a past epoch of which no holder is left to ask.
- **Test.** `exposure::a_shard_that_waits_for_a_kept_copy_is_known_to_pass_no_hairpins` in `keel-cluster`.
- **Cost.** A few more look-ups for each shard in a plan, while a node is lost.
- **Not tried.** A shard that is closed while every node is in reach, as at the bound of its retained log, still keeps no other shard's hairpins.
