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

## Later: 48 nodes

One lossy node among 48 gave 46 warnings, and `keel events` showed 20 suspicions in place of two failovers. [docs/operate/monitoring.md](../docs/operate/monitoring.md#a-large-cluster) has the rules that replaced that.

**The command folds, and the nodes report as before.** Only the command has every node's account, and so only it can tell a bad node from a bad network.

**A node is named only if it stands out.** Naming the node with the most bad paths, again and again, would give 47 warnings for one wrong switch. The first rule asked for three times the median node's
count, and blamed innocent nodes in a test with scattered bad paths. So a node must also have trouble with a sixth of the cluster, or be in most of the pairs.

**The unit tests missed two things that a lab of 48 nodes showed at once.** A node that loses 10% gives up on all its peers, so it reported dozens of them as failed, and those hid the real failovers again. A failure
that only one node sees, of a node that answers, now counts as a suspicion. And its peers whose paths were not graded bad at that moment were warned of as lost heartbeats, which was both a second warning and wrong.
