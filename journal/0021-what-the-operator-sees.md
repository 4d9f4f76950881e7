# 0021: What the operator sees

The problem: to show what a node does, without adding work to each packet or delaying a failover.

**Metrics are worked out for each scrape.** The threads already count for themselves, and `keel status` already looks in on them between two rounds. A scrape does the same. Shared
atomic counters would have put a second copy of every count on the packet path.

**HTTP has its own thread.** The main thread's runtime would have been less code, but it carries the writes to etcd in a failover. Since the port has no password, answers are 10 ms apart,
which bounds how often a stranger can interrupt the pulse thread and the workers.

**Commit latency is sampled once for each release**, from the oldest packet in the gate. That packet's label already has the time at which it goes stale, so nothing more is stored. Timing
each batch would have needed a clock reading in the log, and would have missed the wait before the batch is sealed. The price is that a release of one packet weighs as much as one of a hundred.

**`prometheus`, not `prometheus-client`.** The latter writes only OpenMetrics, and `promtool check metrics` reads the classic format. The former also has a histogram for one thread, with no atomics.

**The history of failures is in memory.** etcd would outlast a restart, but would get more writes just when the map needs it, and none when it is the thing that failed. Nodes report ages and intervals on their own
clocks, so calendars that disagree cannot make a step look negative.

None of the alternatives was built or measured.
