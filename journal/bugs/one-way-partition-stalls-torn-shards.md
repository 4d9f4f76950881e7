# A one-way partition stalled torn shards

Found by an independent test of subscribers' traffic. 0.2.0 has it too.

**How it showed.** Of four nodes, the two with etcd's majority could no longer send to the others. In 4 of 8 runs only 80 to 160 of 240 flows then worked, where a cut both ways left 200. With two zones, all shards stopped in 1 of 8. It also showed if the other direction was cut 100 ms later. It lasted until the network was mended, and no flow was lost.

**Cause.** The deaf side gave its failover to the member of etcd on its own side, which had yet to miss its leader, and passed it on with no round trip. The write committed, but neither its answer nor the watch came back. So the owner that the map named never learnt of it, and the other side had only a kept copy. The cut stalled shards in 6 of 14 labs, and in none of 14 when etcd's peer port alone was cut the other way too.

**Fix.** A node that has lost two or more peers holds its failovers back until etcd has answered a linearizable read that began after the cut (`control/precedence.rs`). It waits no longer than 100 ms from the cut: a deaf member has missed its leader by then, and a read that is slow or lost must not make a takeover late. The read is made again if it fails, as it does at an election. The loss of one node waits for nothing, and no message has changed.

Two other ways were weighed, and not tried. A read before every proposal would put etcd's reads on the path of every takeover. Entries in beacons would need a longer beacon, and routers that carry it.

**Test.** `a_zone_whose_writes_still_reach_etcd_takes_no_shard_if_it_hears_no_answer` fails without the fix, and `a_dead_zone_is_replaced_in_time_though_no_probe_of_etcd_is_answered` holds the wait to its bound. None of 48 labs stalled a torn shard: 14 with the cut above, 14 with the other direction cut 80 ms later, and 20 with zones. Six of those had etcd's leader on the side that hears, where 3 of 6 stalled before.

**Cost.** One read, or up to 75 ms if it is not answered. These are the milliseconds from the first suspicion to the last new entry, when two zones of two nodes are cut both ways. Old and new ran in turn, on a busy machine.

| etcd's leader | Before | After |
|---|---|---|
| Stays | 51, 31, 34, 41, 21, 32 | 18, 13, 16, 45, 21, 12 |
| Is cut off too | 47, 41, 38, 35, 4, 34 | 15, 19, 21, 31, 31, 45 |

**Review.** The fix was left out at first, because with its timing the simulator's seed 1206 reported a breach of survival. That was [a mistake of the judge](sim-judge-forgets-breaks.md). An independent reading found no way to lose a flow or to hold a failover for long, and these costs, which were not timed:

- The lighter side's 30 ms begin after the wait. So if no read is answered, as when etcd is down or elects slowly, it first writes about 130 ms after the cut.
- A node that is already dead counts as one of the two, so a later single failure waits for a read too.
- If both sides reach etcd, the lighter one takes the torn shards when the heavier one's read takes 30 ms longer than its own. A side that runs 0.2.0 makes no read.

**Still open.** If etcd's election timeout is over 50 ms, twice the default, a deaf member may pass writes on for longer than the wait. A node of 0.2.0 does not wait at all. `open_bug_a_deaf_zone_takes_no_shard_though_etcd_elects_slowly` shows the first, where the other side's writes are late too.
