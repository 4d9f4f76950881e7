# A restart beside a drained node ends as a crash

An independent test of a site's upkeep found it, on `cd59793f`.

- **Seen.** Of three nodes one was drained, and another got SIGTERM. No shard moved, and after a minute it stopped as if it had crashed.
- **Cause.** The reconciler ranked `Duty::Leave` and `Duty::Drain` alike, and left each copy with whichever the placement preferred.
- **Fix.** A node that is about to stop comes after one that is drained. That alone moved nothing: a drained node is out of the routes, and so was not fit for a planned move. It now enters them when it is needed.
- **Test.** `keel-cluster`'s `unrouted::so_does_a_drained_node_for_one_that_is_about_to_stop`.
- **Cost.** The drained node holds copies, and is in the routes, until the other is back. It already did after a crash.
