# Long rounds make a takeover an outage of over 300 ms

- **Found by** the bench: `harborline-failover.toml`, at a pace that leaves the survivors a tenth short.
- **How it showed.** An outage of 326 ms, though the map was rewritten in 30. Most of its packets were late, and not lost.
- **Cause.** The routers were given as much time as the peers had taken, so a deficit lengthened the rounds to 5 ms, and a packet waits for four. Page faults in the heap added stalls of up to 38 ms.
- **Fix.** [The backlog stays in the routers' ring](../0330-a-kill-by-the-millisecond.md), and the heap is on small pages.
- **Test.** `deficit::a_worker_that_is_short_keeps_its_peers_waiting_for_little`, in `keel-worker/tests/floods`.
