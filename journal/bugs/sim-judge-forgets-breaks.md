# The simulator's judge forgot breaks that had not made an outage

- **Found by** the fixed seed 1206, once [the wait for etcd's answer](one-way-partition-stalls-torn-shards.md) had changed its timing. The product was right.
- **How it showed.** "Survival was broken": at 2.72 s a SYN-ACK was let in to a flow that had been due at 1.68 s. One of the shard's backups had died at 1.67 s, with etcd down, and the shard had yet to serve again.
- **Cause.** The judge's sum of breaks is an upper bound, with 600 ms for each change of owner. A takeover and a move at 1.15 s took it over a second, so the judge allowed an outage there and began again at zero.
  The engine had counted 396 ms and no outage, and still had part of that to add to the next break. From then on the judge's sum was the lower one.
- **Fix.** The sum begins again only after one gap that is surely an outage. Otherwise it stays just under a second, and wears off with service as before. The manual says that breaks add up.
- **Test.** Seed 1206 fails without it. The plants `rule-09-breaks-add-up-too-soon` and `rule-09-failover-is-an-outage` are still caught.
- **Cost.** For up to five seconds after what may have been an outage, the judge lets a shorter break count as another. [An independent check](../review-of-changed-tests.md#a-second-reading-of-those-that-were-left) found that no less would do.
