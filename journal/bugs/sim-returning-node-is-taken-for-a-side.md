# A node that returns was taken for the far side of a partition

- **Found by** a fresh seed: `keel-sim --seeds 2701094027145..2701094027146 --nat64`.
- **How it showed.** Two nodes restarted, and etcd went down before they had its answer. When they joined 1.7 s later, the others concluded that there had been a partition. A UDP flow then let its far end in 1.4 s after its timeout.
- **Cause.** A lost peer counts as having been in the routes if its heartbeat says that it is, and that it does not hear this node. Every heartbeat of the next second was asked that. The first ones said truly that the node was alone and withdrawn. It then met another peer first, and was ready.
  Two nodes that were each cut off can do the same, if the routers carry no beacons.
- **Fix.** A heartbeat from a peer that is withdrawn and hears nobody starts its absence again.
- **Test.** `a_node_that_was_alone_is_not_taken_for_a_side_as_it_returns`, which fails without it, as that seed does.
- **Cost.** If a real side falls apart into lone nodes before the mend, that race can no longer reveal the partition by chance. Its dormant flows wait for their subscribers, as they did whenever the race went the other way.
