# Bulk traffic got a grace that the simulator had turned off

- **Found by** a fresh seed: `keel-sim --seeds 2701094056950..2701094056951 --nodes 8`. The product was right.
- **How it showed.** A flow that was 1,488 s overdue went on with its old count. Its owner had been paused 1 ms after a leap of the clocks, before expiry got to it, and had just recovered the shard.
- **Cause.** In bulk runs the spy hides each flow's timeout from the engine, so that a leap is no outage. The middlebox asks itself, and not the spy. So until a new owner's first turn, it gave the grace that an outage is owed. All 2,760 such packets came in one millisecond.
  Without a leap, a flow waits at most a second for expiry.
- **Fix.** The spy drops a packet whose flow has only such a grace, and its host tries again. The judge is unchanged.
- **Test.** That seed fails without it.
- **Cost.** Bulk runs no longer judge those packets. The other runs judge graces. Nobody but its author has checked this change.
