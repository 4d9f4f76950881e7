# A new owner knows nothing of a cut that has ended

It was known for an owner that had started after the fault. An independent test of the core then showed it with one partition and no restart.

- **Seen.** Hairpins were kept through the partition, and expired as their shards moved back to the side that had left.
- **Cause.** Each node went only by the cuts that it had seen.
- **Fix.** An owner's notes tell the copies of the cuts that have ended, as at most seven prefixes with their times. Release 0.2.0 passes over them. A new owner takes those that it has not seen.
- **A wrong guess.** A cut at first counted as seen if the owner had one whose prefixes covered it. The two sides' shards are mixed, so each side's prefixes cover the other's, and 10 of 200 streams were still lost.
- **Tests.** In `keel-state`, `outages::an_owner_that_never_saw_a_cut_…` and `an_owner_from_the_other_side_…`; in `keel-functions`, `partial_outages::so_it_does_with_an_owner_that_started_afterwards`.
- **Cost.** Up to 102 bytes more, four times a second for each copy. After a move, flows that lie between the prefixes of a large cut are kept for one timeout from its end, and so are most hairpins after a partition.

**The opposite fault** was found by an independent record of traffic. A node that had itself been cut off remembered every shard as stopped, and gave a second timeout to the hairpins of the shards that it got later.
A node that is out of the routes now notes no such cut: `partition::a_side_whose_beacons_say_…`.
