# An audit from outside

Keel was checked against its documents in four passes, independently of the work on it. The five promises held in all four. They found seven lesser faults, A to G,
which have all been answered. The fourth pass's checks were then run again, unchanged: at `c34d5ba`, and after the last fix, at `57c1752`. Every one held both times. The last
run had 251,158 counters, 52,581 UDP flows, 3,236 of 3,236 TCP connections, none of 167,572 forgeries let in, and a worst outage of 95 ms. One earlier run was cut short when its machine restarted, and was not judged.

## Method
The claims were taken from the documents, and not from the source. Each of 35 labs had four nodes, which carried load while they were killed, paused, isolated, cut off and restarted.
Three labs (VXLAN, AF_XDP, `direct` steering) checked the five promises at 30,000 packets a second, with real TCP. In the others, numbered packets were sent from both sides and
received on ordinary sockets. Each record was judged afterwards. The judges were also given copies with breaches planted in them, and saw all 305. In the third pass twelve labs
were also run sabotaged, and each of the 27 checks aimed at then failed.

## Claims
Outcomes and counts are from the fourth pass, at `a231b97`, on a busy machine. A count marked † is from an earlier pass of the same check.

| Claim | Where | How it was checked | Outcome |
|---|---|---|---|
| Output commit | README, guarantees | 255,898 counters against packets delivered, after faults that include a cut and then a kill | held |
| Survival of mapping and verdict | same | 53,819 UDP flows reached at the end; 3,342 of 3,342 TCP connections; none of 172,619 forgeries passed. In the other labs 66,834 flows, silent and hairpinned ones too | held |
| Uniqueness, and ports rest | same | Every packet seen outside, 581,360 of them in the other labs; 1,503 reuses of a port | held |
| Order: a new owner is never behind | same | The same counters. None of 1,295,825 packets came twice | held |
| Fail closed, and no stale output | same | Two of three nodes paused; every node cut, with 6,320 packets | held |
| Out for at most 300 ms; two copies within 10 s; no failover without a fault | scale | The three labs: at worst 133 ms and 1.1 s. The last only in a run's first 3 s | held |
| A cut-off owner emits nothing | guarantees | Listening on its own links: 196 packets reached it after a cut, and none left | held |
| Three copies survive two failures | guarantees | Five pairs of faults | held |
| Losing a zone loses no flow | operating, guarantees | A zone of two nodes was killed, paused, cut off and isolated | held |
| `forget`; a shard with no copy stays closed | same | Both holders were killed. None of about 18,000 packets passed, and the other flows survived | held |
| Without etcd, forwarding goes on, and a failed node's shards stall and then resume | README | Frozen for 4 s; then four faults while it was frozen. None of about 7,000 packets of stalled shards passed. All resumed within 0.5 s, with no flow lost | held |
| SIGTERM and drain lose no flow | operating | 6† stops under load, two with a kill; 5† drains | held |
| Endpoint-independent mapping; one address for each subscriber | conformance | 251,845 packets, and 329,515 with the default mapping | held |
| The three kinds of filtering | conformance | None of 82,138 forbidden packets passed; the allowed kinds did | held |
| Hairpins, fragments in any order, and ICMP errors | conformance | 23,942 packets, 93,419 datagrams, and 97,058 errors with their quotes | held |
| TCP and ping with shared mappings | conformance | 648 connections and about 6,200 pings, through five faults | held |
| Too big is answered or split; MSS is clamped | conformance | Both ways at an MTU of 1400, and 8 TCP connections, through four kills | held |
| `pass_protocols`, `block_limit`, `resting_limit` | conformance | About 9,500 packets of GRE and ESP; 32 subscribers that asked for more; exactly 240 ports rested in five rounds | held |
| Every block used is logged, on two disks and at the collector | logging | Churn through faults: 104,474 events, with no overlap, and repeats alike | held |
| `keel who` names the holder, without any one node, and from archives | logging | 677 questions, most near a fault or with a node down | held |
| A full backlog refuses only new blocks | logging | The collector was down through three faults: 900† were refused, and it got every block later | held |
| Events reach two disks within 10 s; those of a node with a full disk wait | logging | One disk was full for 21 s, through four faults, and status warned. The other nodes' 19,802 events took at most 9.2 s. Its own 7,063 waited, and none was lost. After a drain and a kill, 9,591 took at most 8.4 s | held |
| `keep_days` | logging | With 1, hours that were 2 to 25 hours old were kept, and those of 27 or more deleted. Without it, none was | held |
| Applied rules hold, and nodes' files are then ignored | changing | Applies during faults, and restarts with other files: none of about 72,800 forbidden packets passed | held |
| A flow keeps its verdict through an apply; `--rejudge` ends just the forbidden | changing | New rules, a new bypass and narrower prefixes, with kills and a pause; about 24,700 probes | held, see B |
| Addresses are added, retired, emptied and put back | changing | About 46,100 new flows, through faults | held |
| Applied quotas and timeouts hold | changing, guarantees | 171 checks, through a kill | held |
| A wrong file or a dry run changes nothing; a node without etcd keeps its policy | changing | 15 checks | held |
| `keel flows kill` ends flows | changing | With a fault before, during or just after; about 68,700 probes | held, see G |
| Commands do not give up as a node fails | C and F below | 36 of 36 applies and kills of flows; 192 of 192 kills aimed at a takeover, with no flow left | held |
| `keel verify` finds a difference, and gives no false alarm | checking | 521 runs, most amid faults; one flow damaged in a backup's memory | held |
| A damaged backup costs a failover and no flow | checking | The same damage, then a drain, a restart and a kill of the owner | held, see A |
| Status warns of a wiped or restored etcd, and `restore-map` loses no flow or policy | etcd-recovery | Keys deleted, and disks wiped: 202 of 202 warnings. Snapshots with an older map, and with only an older policy; `--off` | held, see D and E |
| Key rotation loses no flow, and the old key stops working | SECURITY | One rotation, with three kills, a pause and a cut | held |
| etcd with TLS | SECURITY | Five faults and an apply. No key could be read in 34 MB of traffic. Four wrong certificates were refused, and changed files were read again | held |
| Sealed messages cannot be read, changed or replayed | SECURITY | About 14,900 replays and as many forgeries, through four faults. Messages with one bit changed released nothing, and a replayed command did nothing | held |
| Floods of commands | SECURITY | 37,288 connections from 100 addresses, through three faults. A stranger was closed after 2.0 s, and 128 of 300 were kept | held |
| Shards leave a node that loses a router; nothing moves if all do | wires | 7† losses, two with a kill; twice for all | held |
| Traffic goes on when BIRD or `keel steer` fails | steering | Each was killed and frozen, while nodes failed | held |
| Metrics, `keel top`, `explain`, `events`, `/healthz` and `/readyz` | monitoring, checking | 45 metrics against what was sent or caused, most on a quiet cluster; 29 spot checks | held |

## What was found
**A. Draining a damaged backup made it panic**, though `keel verify` advised a drain. The claim was corrected, and not the behaviour: the node may stop with an error that names the damage,
which costs a failover and no flow. The check now asks for that.

**B. Narrower `subscribers.prefixes` cut live flows in one direction**, though a flow should keep its verdict. `keel apply` now refuses that without `--rejudge`, and with it ends those flows.

**C. `keel apply` gave up while etcd elected a leader**, in 5 of 12 tries. Commands now try again through an election, and giving up fails the check.

**D. After etcd was wiped, `keel status` sometimes said to start a node**, which is the wrong advice, in 60 of 280 tries. It believed an empty etcd if that answered before the node.
Commands now wait for the node.

**E. Nothing warned of a snapshot that lacked only a policy**, so the operator learnt of it when an apply or a restart was refused. The nodes now log it, and status warns.

**F. `keel flows kill` gave up during a failover**, in 8 of 192 tries aimed at one. It now waits for the takeover.

**G. `keel flows kill` could count too few.** With etcd frozen for 6 s and a backup paused, it ended all five of a subscriber's flows and said "0 flows were ended". An owner that gave up waiting
for its backups dropped the list of what it had ended. It now sends the list, marked as one to ask for again, and the same check is told of five.

The README and the runbook each had a statement that was out of date, and were corrected.

## Checks that were changed
Two checks asked for more than the documents promise, and were changed after they failed. One wanted an hour deleted when 26 hours old; it goes at 27. The other wanted the backlog empty
19 s after the load stopped, which takes about 20 s after a kill and a restart, with sound disks too. It now has 34 s, and each event is held to the promised 10 s.

A reviewer found both changes right, and asked for two more checks, which were added before the fourth pass. An hour that is 25 hours old must be kept. The other nodes' events are timed while
a disk is full, and it stays full 11 s longer, so that mending it cannot meet the limit for them. An event counts as the full node's if that node owned its shard while it waited.

The audit's own false alarms, from while it was being written, were mended with no limit loosened.

## The project's own tests
Three had been changed by the second pass. `security` was as strict as before. `monitoring` no longer saw an alert end, and `xdp` flooded one flow rather than 36, and did not see it survive.
Both have since been made at least as strict as they were, which a review confirmed. No test was weakened from `9f5b28a` to `a231b97`. These tests were read, and not run.

## Not checked
Mixed versions. The order within an owner, which cannot be seen from outside. Hourly `held` events, and `keep_days` as the hours pass. A disk that hangs rather than fills. The alerts.
A flood of commands from over 128 addresses, which `SECURITY.md` excepts. The README's figures, its `make` commands and the package. More than four nodes, and real network cards.
The last changes, for links that stay broken, drains among nodes with no routers, and `keel flows kill` on an owner that is cut off only from its backups, were read but not aimed at.

## A later check: kept copies, the I/O thread, long paths and adaptive timers
This too was independent, with a client and a judge of its own. It ran on `6435913`, `760c4c9`, `ca9f721` and, in two short labs, `4278fa3`. **It found no breach of the six promises, and no stale packet.**

| | |
|---|---|
| Labs | 30, of 4 and 6 nodes, with 2 and 3 copies, 1 to 3 workers and mixed timers. In 14, datagrams between nodes were delayed, reordered and lost |
| Faults, alone and overlapping | 4,048: 724 crashes and restarts, 933 pauses, 1,791 freezes of one thread, 547 cuts and losses, and 53 drains and stops |
| Judged | 634 M packets sent, 9.6 M UDP flows, 8.9 M counters, 444,030 reuses of a port, 6.9 M forgeries and 72,729 TCP connections |
| The judge failed, as it should | When both holders were killed, and with four planted bugs. It missed a fifth, `io-thread-frames-look-new`, which only a unit test holds |
| Outages, with no added delay or overload | 34 to 89 ms for a kill, 284 for a frozen worker, and up to 1.5 s for an even split. On delayed and lossy paths a single fault cost up to 450 ms |

It found these:

- **Overload with a long `node.round_us` let 1 to 4% of packets through**, and 63 TCP connections timed out. Since [0045](0045-refusing-new-flows.md), the same loads get 51 to 76% through.
- **Twice a pause stopped some flows for its whole 1.5 s**, just after another node's loss had been healed. It is among the [known defects](../docs/reference/known-issues.md#known-issues).
- **Up to 160 packets in a run were dropped as out of window**, nearly all at splits in the runs that were traced. No connection broke. We have not explained it.

Another 240 connections failed in two labs that lost half of all packets to overload. The check had capped TCP's retransmission timeout at 1 s, so their ends gave up after 6 to 14 s. It was changed to allow more tries, and then the same seed lost none.

An earlier check of the same kind, at `8a5e355`, found [one breach](0037-a-new-copy-in-spare-time.md#a-second-core-on-demand) in 1,000 faults, which was mended. Neither covered hairpins, fragments, ICMP, the block log, zones, clock steps or more than six nodes.

## A check of parked packets
This was independent too. A tap on each host recorded the traffic, and its judge matched every packet that arrived with one that was sent. Each lab had 4 nodes and 24 scenarios: single faults, a stall with a crash, and floods.
The load was light between the floods, about 55,000 packets/s. **It found no breach of the six promises.**

| | |
|---|---|
| At `360ea54` | Six labs, with 1 to 3 workers, both wires and both steerings, and one with no parking. 64 M whole packets, 4.9 M fragments and 78,828 flows. None of 1.84 M large forbidden packets got in |
| At `903b948` | The same scripts, run by the author in eight labs. Five passed, and the other three are explained below |
| The judge failed, as it should | On damaged payloads, rewritten ports, a forbidden packet, and flows lost to three crashes |

- **Two labs counted about 6,800 packets as damaged.** They had been given a small `cluster.mtu` and no `path.mtu` by mistake, so Keel clamped each SYN's segment size, which the judge does not expect. In the one that was examined, all were 60-byte TCP packets. The other had no parking.
- **One TCP connection had not finished 25 s after its lab ended.** All 97 of its packets since the floods had been delivered. Its sender had slowed itself to two segments every 3.4 s.
- **Its first labs reported lost flows.** Its client had left those idle for over 300 s, which is the timeout. The client was mended, and the judge was not changed.
- **Floods cost other subscribers much**, which led to [a change](0046-parking.md#what-failed-and-wrong-guesses). One lab, with 12 workers and a flood on 8 CPUs, also had three failovers with no fault.

It did not cover hairpins, ICMP, three copies, zones, I/O threads, or delay between nodes.

## The check after the fixes
This was independent: `audit/run`, against the frozen [list of promises](audit-promises-of-0.2.0.md). It had 34 labs, 231 episodes and 30 M packets, of which the client missed none. Two or three labs ran at once, on a
busy machine. Fixes were still being made, and **no run was on the last commit**.

| Programs | Commit |
|---|---|
| A | `bbe7b4e` |
| B | `0bb501d`, with the warning below |
| C | B, with the first version of the fix for streams |
| D | `f9b56d3`, with the warning and the second version |
| E | `7ef51e3`, with the warning and the third version, which stands |

### Every breach

| Promise | What happened | Now |
|---|---|---|
| B2 B3 B4 G6 L1 C4, in `tight` | With no attack, the defence against sweeps ended live streams, and their ports went to other flows | [Mended](bugs/nat-stream-ended-with-no-sweep.md) for blocks and entries. It is open for a full quota or table |
| M1, in `no_tcp` | A node without the policy refused new flows, and nothing warned | [Mended](bugs/status-silent-node-lacks-policy.md) |
| G5, on D and E | Up to 4% of the packets sent to expired flows got in. All that were looked at were TCP, and the seven that were traced followed a retransmission with new data in it. Since `c3fcbf9` no FIN or RST is believed until that is acknowledged | [Mended](bugs/nat-rst-after-longer-retransmission.md) afterwards. The client never acknowledges a FIN, which a real end would, but an exact RST was truly missed |
| G5, on A | Four packets got in. The three that were traced followed an RST beyond lost data, which a real end would have challenged | The client was wrong: see below |
| U2, once | A member of etcd with an empty disk had the leader's snapshot in 0.2 s, but answered clients only after 5.2 s, where the check allows about 5. etcd's announcement of itself got no answer, and it repeats that only after 5 s | **Open**, and [given a test later](bugs/etcd-rejoined-member-answers-late.md). The limit was not changed |
| W and M1, in `defects` | Four outages lasted too long, and 19 statuses told of no loss | Known: `cluster-partition-both-sides-stay`, `router_mtu`, `slow_path` and `no_route` |

No takeover took over 300 ms. No mapping changed, no port was held twice and no forbidden packet passed, but for the first row.

### Changes to the checker
The judge, its limits and the scenarios are as they were.
- **A TCP connection that has lost a segment, or had one out of order, ends as a real one does.** What is missing is sent and acknowledged before a FIN, and an RST is challenged and repeated. It must then expire as before. That is about one in 25 of those that end by an RST.
  All others must still end at their first RST. On A, `votes`, `disks`, `overlap` and both runs of `takeover` had the old client.
- **A `keel apply` that failed is run again** once the cluster has settled, as its message says. Otherwise P1 went unjudged in `no_tcp`. D and E had this.
- Nothing was needed for `keel guard-etcd`, or for the files of the block log.

`audit/run --selftest` was run twice, and **both times it missed the planted breach of B1**, and noticed all others. That plant is 40 ms over the limit, and the judge takes off the client's own stalls, which were many. That
may be why, but was not shown. So the result for B1 is weaker than the rest, and the selftest should be repeated on a quiet machine.

### The runs

| Programs | Arguments | Seed | Episodes | Packets | Breaches |
|---|---|---|---|---|---|
| A | `votes` | 1133865997 | 1 | 470,182 |  |
| A | `disks` | 511313868 | 2 | 300,357 |  |
| A | `takeover` | 1442884176 | 11 | 1,053,961 | G5 1 |
| A | `overlap` | 1836062018 | 7 | 996,732 | G5 1 |
| A | `takeover --episodes no_tcp,fault_without_etcd,quick_restart,quick_reboot --seconds 70` | 179413471 | 7 | 1,107,798 | G5 2, M1 16 |
| A | `defects --episodes hung_log_disk,etcd_full,old_disk,empty_disk` | 105004216 | 4 | 770,875 | U2 1 |
| A | `hairpins` | 1735903992 | 9 | 784,537 |  |
| A | `tight` | 845748683 | 8 | 1,015,733 | B2 29, B3 1,271, B4 1,068, G6 1,893, L1 94, C4 963 |
| A | `zones --episodes lost_routers,zones,stall_then_crash --seconds 70` | 1635338174 | 12 | 1,249,633 |  |
| A | `xdp` | 538078876 | 9 | 815,667 |  |
| A | `direct` | 1096140776 | 3 | 852,430 |  |
| A | `three --episodes storm,two_crashes,chaos --seconds 70` | 1567902812 | 6 | 1,308,153 |  |
| A | `three` | 1698543152 | 8 | 864,520 |  |
| A | `zones` | 1951108607 | 7 | 711,970 |  |
| A | `tight --set flows.inbound_share=1` | 845748683 | 9 | 1,077,017 |  |
| A | `io` | 313430161 | 6 | 907,664 |  |
| A | `defects` | 931155160 | 11 | 1,852,646 | W1 4, M1 19 |
| B | `takeover --episodes no_tcp,quick_restart,quick_reboot,fault_without_etcd --seconds 70` | 142505830 | 10 | 1,213,412 |  |
| B | `hairpins --episodes network,storm,kill --seconds 70 --set cluster.mtu=1280 --set path.mtu=1500 --set node.park_from_bytes=0` | 2096897026 | 6 | 1,166,854 |  |
| C | `tight` | 845748683 | 9 | 1,218,889 | B3 11, B4 19, G6 42, L1 1, C4 37 |
| C | `tight` | 1389637560 | 2 | 1,222,782 | B3 4, B4 32, G6 41, C4 3 |
| D | `tight` | 845748683 | 9 | 1,171,925 | G6 1, G5 140, C4 2 |
| D | `tight` | 499032422 | 11 | 1,340,210 | G5 107 |
| D | `votes` | 352303986 | 1 | 468,127 |  |
| D | `disks` | 828145216 | 2 | 294,236 | G5 2 |
| D | `takeover` | 602879410 | 8 | 831,970 | G5 50 |
| D | `overlap` | 1032075224 | 5 | 948,635 | G5 6 |
| D | `hairpins` | 824360691 | 9 | 785,999 |  |
| D | `three --episodes storm,two_crashes` | 51319187 | 4 | 686,360 |  |
| D | `takeover --episodes no_tcp,quick_restart,hung_log_disk --seconds 0` | 1118333480 | 3 | 944,014 | G5 75 |
| D | `zones --episodes lost_routers,zones` | 1131583760 | 8 | 500,823 |  |
| D | `xdp` | 691438140 | 8 | 461,075 | G5 15 |
| E | `tight` | 845748683 | 9 | 599,643 | G5 154 |
| E | `tight` | 551080019 | 7 | 460,430 | G5 146 |

## The check of the last fixes
This was independent too, with the programs of `35bd227` and fresh seeds: 11 labs, 70 episodes and 8.0 M packets, of which the client missed none. Two or three labs ran at once, and the machine's host took up to 42% of its time.
The few changes after that commit were not checked so. **No run broke one of the six promises.**

| Client | Scenario | Seed | Episodes | Packets | The client's stalls | Packets to expired flows | Breaches |
|---|---|---|---|---|---|---|---|
| At `35bd227` | `takeover` | 2132949635 | 12 | 754,543 | 89 | 1,548 | |
| | `tight` | 175554175 | 10 | 1,085,268 | 395 | 6,086 | |
| | `overlap` | 185485012 | 6 | 833,053 | 28 | 54 | |
| | `votes` | 958742968 | 1 | 626,337 | 21 | 0 | U1 1 |
| | `disks` | 37490957 | 2 | 292,217 | 9 | 154 | |
| | `three` | 680521835 | 4 | 753,109 | 215 | 0 | |
| | `zones` | 774482697 | 7 | 790,774 | 789 | 0 | |
| | `xdp` | 1044071935 | 7 | 636,152 | 404 | 1,712 | |
| The first, unchanged | `takeover` | 1357676460 | 7 | 419,047 | 649 | 551 | G5 2 |
| Stricter, as below | `tight` | 111461995 | 4 | 1,020,578 | 908 | 1,076 | |
| | `takeover` | 1137674110 | 10 | 753,025 | 233 | 1,426 | |

- **G5 holds**: none of 12,056 packets got in. The first client's two were traced. In each, a longer segment was lost and a shorter one sent in its place, and the RST or FIN then came after the longer one's end.
  No real end obeys those, so Keel was right to keep the connection. [One rare way](bugs/nat-rst-after-longer-retransmission.md#independent-check) to outlive a true RST is still open.
- **U1 was broken once, and is open** (`daemon-start-gives-up-on-etcd`). A node was restarted while etcd had no majority, and exited after its 10 s of patience. The partition lasted 8 of those, and etcd took 3.1 s more to reconnect
  the stream that carries its log. The packaged service would have started the node again after 2 s. The lab has none, so 16 shards waited until the check did, 10 s later. No flow was lost.
  `start_up_errors::an_unreachable_etcd_is_named` expects that exit, and no change was tried.
- **The results that depend on time are weak**, since the judge takes off the client's stalls: B1, which was checked 33 times, the outages, and whatever is judged only when all is well.

### The selftest
It ran twice, and **failed both times**. The first missed five plants (B1, B3 when all is well, B6, G8's order, and the outages), and one of the three signs of a lost shard. The plant for B1 had two flaws. It went into the
first episode, which half the time is not the kill and has no limit, and stalls excused it: in one record they took 200 ms off its 360. Both are mended, with the same 360 ms, and the second run noticed it.

The second run missed the other four again, and M1. Those are planted after the last episode, where its client had stalled for 7.6 of 8.3 s. Planted in the record of `votes`, which has few stalls, all four were noticed, and the
first run had noticed M1. So each check was seen to fail, but **no whole selftest has passed since the fixes**.

**The second run's sound record also had a breach of L1, which was not traced**, since the selftest deletes its records. The block log was first seen whole 19 s after the last fault, where 11 are allowed. No event was lost.
The check cannot tell a late event from its own reading taking over 2 s, and its client was stalled most of that time, but that this was the cause was not shown. L1 held in all 11 labs above.

### The changes to the checker
The judge, its limits and the scenarios are unchanged. Running a failed `keel apply` again only lets more be judged, and the failure is still recorded. The first client was wrong, as its two breaches show.

**Its replacement was laxer than it had to be.** After any loss, even one long repaired, it challenged and repeated an exact RST, so it could not have seen Keel miss the first. It now does that only while the RST's sender has
unacknowledged data, where Keel cannot know whether the RST is exact.

## The suite on a machine that stalls
One run of the lab's tests at `e966569` shared a machine with a build, while its host took up to 39% of the CPU time. Three of 185 failed, each by a failover where none was allowed: `overload::it_sheds_packets_and_causes_no_failover`,
`slow_worker::a_slow_worker_is_warned_of_and_not_replaced`, and `peer::the_peer_carries_a_small_workload_and_is_judged`. The last runs no Keel node: keepalived failed over. In the second, BFD also fell on the two nodes that were not slowed.
So stalls of the machine, longer than those tests' fixed 40 ms, are the likely cause; that was not shown. They had passed at `0bb501d` under as much load. Nothing in them was changed.

## The check after the fixes to paths, partitions and the log
This was independent. It had 39 labs, 284 episodes and 37 M packets, of which the client missed none. Fixes were still being made, so it ran on five commits, of which `6ec0b18` is the last.
**No run broke one of the six promises, and `audit/run --selftest` passed whole for the first time**, on `6ec0b18`. Two breaches were Keel's, and **one of them is open**. The others were the checker's.

Two or three labs shared 8 CPUs with other work. Where the client stalled hundreds of times, the results that depend on time are weak, and little or nothing was judged "when all is well".

### Every breach

| Promise | What happened | Whose |
|---|---|---|
| K1, in `split_with_etcd_on_both_sides` on `6ec0b18` | 4,034 ms, the whole partition, where 2 s are allowed. Two nodes left the routes after 164 ms, and a third of all packets were lost. They then held 8 of 24 shards: 4 that were wholly theirs, and 4 torn ones that they took, since they too reached etcd. The status said `partitioned`, and no flow was lost | **Keel's, and open.** No fix was tried, and it has no test but this episode. The two earlier runs gave 1.4 s, but after the judge had taken off very many stalls of the client, so they show nothing |
| W3, in `routers_come_and_go` on `897fc23` | 354 ms. The node missed its routers after 135 ms, waited 80 more, and took about 120 to hand its shards over, on an overloaded machine | **Keel's.** `e2be89a` had already cut that wait to 50 ms. The episode then took 194 and 187 ms, and `lost_routers` 78 to 292 |
| L1, in `votes` | An event was on no disk 11.2 s after the last fault. It was made 3.5 s after that fault, as its shard moved back, and was reported again 8 s later, which is within its own ten | The checker's, which counted from the fault |
| L1, in `upkeep` and `strain` on `897fc23` | The same check, at 14.5 and 10.1 s. One reading of the larger log takes 2 s, and was counted too. By the order of the files' lines, the latest events came 8 s after their dates | The checker's. The L1 that the last check could not trace may be the same; its record is gone |
| W, in `partner_of_frozen_main_dies` | 4 s. The partner died 1.5 s into the hang, so three shards' only copy was on the hung node. They were closed, the status said so, and they opened with their flows when it woke | The new episode's limit, since G13 allows this. It is now two episodes, and a death after 3.5 s is held to 300 ms |
| W, in `path_turns_slow` | 603 ms, on a path that was delayed by 600. Four packets of the flow were on that path, and later ones went round it. No flow had over 112 ms between arrivals | The judge's, which waited for the overtaken packet. The same record now gives 91 ms |
| Seven, in `upkeep` on `6ec0b18` | The checker started etcd's members before the killed ones had let go of their ports. They exited, so the next crash stalled 12 shards to the end, with their events, and 12 real TCP connections timed out after 45 s | The checker's. Once it waited for the ports, the same seed had no breach |

### What held, but narrowly
- **A frozen worker cost 287, 302 and 318 ms** (and once 153), which passes only because the judge allows for the 20 ms between a flow's packets.
- **A planned move can delay an event of the block log by 8 s**, since its report is lost and is repeated only then. If the repeat met another move, it would be late. That was not seen.
- **A packet that is handed off over a slow path is forwarded when it comes.** That was 0.6 s here. No delay of over a second, which is G10's bound, was tried.
- A partition with whole shards on both sides stops those of one side until it is mended, as [network.md](../docs/operate/network.md#partitions) says. The new episodes set no limit for it, but one of `defects` does: see above.

### The changes to the checker
The earlier changes were read against the first checker. The client's and the selftest's lose nothing that a NAT could be held to. Two others were not right:
- **W3's words in the frozen list had been edited**, to follow the timers. They are put back. Its limit stays at 300 ms.
- **`routes_leave_out_subscribers` believed the words of `keel check-config`.** That and `keel node` must now both refuse. The first checker cannot play that episode, since the node no longer starts, so its run of `defects` stopped there and was repeated without it, on the same seed.

New are the scenarios `paths`, `strain`, `upkeep` and `calendars`, and five checks, each with a planted breach: **collected**, **pool**, **forget**, **restored** and **dated**. A zone that is cut off is held to 300 ms.
In `calendars` over half of the answers of `keel who` were gaps, and none was wrong.

These replace what was there, and **nobody but their author has checked them**:
- **prompt** gives each missing event ten seconds from its own date or the last fault, whichever is later, and dates a hole by the beginning of the reading. It gave all of them eleven from the fault, and excused any wait of under two. Its plant is now 0.1 s over, where it was 19.
- While the checker delays a path, an outage ends with the first packet that arrives, and not with the first that was sent.
- The plant for **silence** goes around a packet that passed.

The selftest ran three times. The first ended in an error of the checker's new code. The second was stopped when etcd failed to start in it as above; by then it had missed three plants, in a first record that was made while two other labs started.
The third had only the changes to etcd's start and to the plant for **silence**, and made that record beside one other lab. It noticed all 33. So the plants for **accepted** and **expiry** still need a quiet machine.

### The runs
**prompt** was not judged in `tight`, and perhaps `xdp`, on `8116e32`, since the judge was changed while they ran.

| Commit | Arguments | Seed | Episodes | Packets | The client's stalls | Time that the host took | Breaches |
|---|---|---|---|---|---|---|---|
| `897fc23` | `calendars` | 1072975916 | 4 | 793,268 | 786 | 11% |  |
| `897fc23` | `upkeep` | 1966108336 | 7 | 637,936 | 746 | 11% | L1 1 |
| `897fc23` | `paths` | 774205409 | 10 | 927,306 | 330 | 14% | W 1 |
| `897fc23` | `strain` | 902545244 | 9 | 1,189,586 | 775 | 14% | L1 1, W 1 |
| `8116e32` | `defects` | 1978420582 | 11 | 1,230,595 | 1,605 | 15% |  |
| `8116e32` | `takeover` | 1762378215 | 8 | 465,597 | 868 | 15% |  |
| `8116e32` | `zones` | 1752258602 | 7 | 558,977 | 801 | 14% |  |
| `8116e32` | `overlap` | 310298387 | 7 | 704,474 | 351 | 15% |  |
| `8116e32` | `hairpins` | 1226166689 | 8 | 634,945 | 644 | 16% |  |
| `8116e32` | `votes` | 2023734247 | 1 | 394,422 | 365 | 16% | L1 1 |
| `8116e32` | `disks` | 828563626 | 2 | 284,755 | 168 | 17% |  |
| `8116e32` | `tight` | 755504087 | 4 | 935,973 | 763 | 20% |  |
| `8116e32` | `xdp` | 2100947870 | 7 | 748,582 | 889 | 20% |  |
| `8116e32` | `three` | 1516528136 | 6 | 603,687 | 554 | 16% |  |
| `8116e32` | `io` | 1047896042 | 6 | 825,760 | 514 | 16% |  |
| `8116e32` | `direct` | 1511204008 | 10 | 680,460 | 286 | 15% |  |
| `a02512f` | `paths` | 1659897000 | 10 | 860,606 | 956 | 17% |  |
| `a02512f` | `takeover`, by the first checker | 1728514940 | 9 | 534,476 | 714 | 17% |  |
| `a02512f` | `strain` | 14605657 | 10 | 1,069,143 | 1,677 | 14% |  |
| `a02512f` | `defects`, by the first checker | 946575027 | 10 | 1,129,609 | 1,587 | 6% |  |
| `a02512f` | `upkeep` | 1290703423 | 7 | 1,018,335 | 537 | 6% |  |
| `a02512f` | `calendars` | 1159838633 | 4 | 1,542,259 | 63 | 1% |  |
| `2c148ae` | `tight` | 1335597293 | 9 | 1,433,039 | 3 | 0% |  |
| `6ec0b18` | `strain` | 1172522009 | 10 | 1,644,922 | 625 | 0% |  |
| `6ec0b18` | `upkeep` | 1937704310 | 1 | 2,012,169 | 503 | 0% | B3 12, U1 1, L1 8, L2 1, L3 72, E2 1, W 1 |
| `6ec0b18` | `zones --episodes zones,uneven_split,even_split,lost_routers,splits --seconds 60` | 162249899 | 5 | 1,006,248 | 131 | 0% |  |
| `6ec0b18` | `paths` | 1023042743 | 10 | 976,514 | 0 | 0% | W 1 |
| `6ec0b18` | `upkeep` | 1937704310 | 7 | 1,036,713 | 125 | 0% |  |
| `6ec0b18` | `takeover --episodes server,planned,no_tcp,hung_log_disk --seconds 0` | 1623307783 | 20 | 1,888,327 | 61 | 0% |  |
| `6ec0b18` | `zones --episodes zone_cut_off,lost_routers --seconds 25` | 128105866 | 5 | 444,943 | 73 | 0% |  |
| `6ec0b18` | `votes` | 984852474 | 1 | 533,802 | 19 | 0% |  |
| `6ec0b18` | `disks` | 1602783728 | 2 | 297,335 | 8 | 0% |  |
| `6ec0b18` | `tight` | 1683616402 | 5 | 1,337,305 | 145 | 0% |  |
| `6ec0b18` | `overlap` | 198543739 | 8 | 874,189 | 96 | 0% |  |
| `6ec0b18` | `defects` | 1766820310 | 11 | 1,699,964 | 124 | 0% | W 1 |
| `6ec0b18` | `xdp` | 52746196 | 8 | 1,006,355 | 65 | 0% |  |
| `6ec0b18` | `hairpins` | 1819894035 | 8 | 844,487 | 94 | 0% |  |
| `6ec0b18` | `three` | 2068624065 | 7 | 854,834 | 14 | 0% |  |
| `6ec0b18` | `io` | 760150466 | 10 | 918,596 | 13 | 0% |  |

## The check after the fixes to third copies, partitions, TCP and router links
This was independent. It had 65 labs, 476 episodes and 69 M packets, of which the client missed none, and eight runs of `audit/reuse.py`. Fixes were still being made, so it ran on four commits, of which `3b3e3f0` is the last.
Every scenario ran on `994f845`, and again on `3c1be57` or `3b3e3f0`. **No run broke one of the six promises or a limit of 300 ms.** It found two bugs, which have both been mended. It ran no scenario on the fix to the second, `b900575`, or on anything else after `3b3e3f0`: [the next check](#the-check-after-the-dating-of-late-batches) did.
Up to three labs shared 32 busy CPUs with other work. Where the client stalled over a hundred times, the results that depend on time are weak.

### Every breach

| Promise | What happened | Whose |
|---|---|---|
| L2 and U1, in `thirds` and `tight` on `994f845`, and `upkeep` on `3c1be57` | `keel who` said `gap`, of the kind `calendar`, though no calendar had moved. Each time a backup had been paused for 0.6 to 1.3 s while its owner was killed or cut off, and the shard's clock had lost that time. The false step also blurs earlier assignments: one gap was 22 s before it. Nobody was named wrongly | **Keel's**, and [mended](bugs/log-paused-backup-fakes-a-step.md) by `b900575`. A lab aimed at it left 10 of 60 holders unnamed before, and none after |
| N10, in `reuse.py --cookies --seed 31022` on `994f845` | One connection of 6,328 hung. A late SYN replaced it between its server's first data and the acknowledgement, after an RST that was lost | **Keel's**, and [mended](bugs/nat-data-after-rst-makes-it-sure.md) by `ada51ca` |
| W, in `split_with_etcd_on_both_sides`, once by each checker on `994f845` | 4 s, where any shard was allowed 2 | The episode's: see below. **The first checker is unchanged, and goes on reporting it** |
| G5, by the first checker's `defects` | Four packets got in on TCP flows that it had closed. Each flow had lost data, and was closed after shorter segments had been sent in its place | By all signs the first client's, as [before](#the-check-after-the-fixes). The record has no sequence numbers. The present client saw none |

A frozen worker cost up to 290 ms. `partner_of_frozen_main_dies_at_once` once cost 813 ms, of the 3 s allowed, and the status said nothing; its client stalled often, and that was [traced later](bugs/daemon-hung-main-thread-delays-failover.md).

### The partition with etcd on both sides
The shards that lie wholly on the side that leaves the routes stop for the whole cut. **That breaks no promise on the list.** K1 asks Keel to carry the traffic "or else say why not", W2 is about groups with no shard, and no row gives 2 s.
The requirement for the fix was that the side that can carry more gets the traffic, with the price recorded. These shards are that price. It is a real loss, and stays among the [known defects](../docs/reference/known-issues.md#known-issues):
their holders are well and reach the routers, so a design that sent packets across by way of the routers could carry them.

So the limit of 2 s for all shards was replaced by the check **sides**. It asks that:
- both routers use just the nodes of one side, at each second of the cut;
- that side has at least as many shards of its own as the other;
- every other shard than the leaving side's own is out for at most 300 ms;
- from 0.8 s on, every status counts at least those shards as stalled, and gives the cause `partitioned`;
- they are back within 300 ms of the mend. That they keep their flows is judged as everywhere.

Each has a planted breach. With four nodes the two sides weigh the same, so it was also run on five and on eight. The first run allowed a second after the mend; its record was judged again by 300 ms, and held.
**Nobody but its author has checked this replacement.**

### The other changes to the checker
They only add. The scenario `thirds` has a third copy that is enlisted or relayed to, and then two crashes. `late` has `keel apply --rejudge` amid faults, and paths that take over a second.
As a control, `thirds` ran on the programs from before the fixes (seed 1844430781), and lost flows in `third_returns_without_etcd`. Its other three episodes and those of `late` were not seen to fail.
An episode that aimed at the false step (`sleeper`, below) passed, since few of its 30 questions fall on the shards concerned. It was not kept: the bug's own test asks about every flow.

`audit/run --selftest` ran once, on `994f845`, and noticed all 38 plants.

### The runs
`audit/reuse.py` hung no other connection. On `994f845` it also ran plainly (seed 31073), with `--inbound` (18965), with `--cookies` (2652) and with both (11402). On `3c1be57` it ran with `--cookies` (31022 again) and with both (2031),
and on `3b3e3f0` with `--cookies` (15421). With cookies, about 2% of connections hung by themselves, as they do without Keel.

The second run of seed 1113869487 was to see why it had played so few episodes. A node that got SIGTERM had waited its minute, since three copies on three nodes have nowhere to go.

| Commit | Arguments | Seed | Episodes | Packets | The client's stalls | Breaches |
|---|---|---|---|---|---|---|
| `994f845` | `overlap` | 838171302 | 9 | 870,504 | 0 |  |
| `994f845` | `three` | 2093312178 | 7 | 822,828 | 1 |  |
| `994f845` | `tight` | 146855320 | 12 | 1,298,181 | 0 |  |
| `994f845` | `thirds --seconds 60` | 1200875682 | 7 | 980,770 | 0 |  |
| `994f845` | `late --seconds 45` | 127983382 | 7 | 851,495 | 0 |  |
| `994f845` | `defects --episodes split_with_etcd_on_both_sides` | 1891305716 | 1 | 162,155 | 0 |  |
| `994f845` | `votes` | 184708936 | 1 | 480,142 | 1 |  |
| `994f845` | `disks` | 1711001932 | 2 | 401,689 | 0 |  |
| `994f845` | `upkeep` | 774692383 | 7 | 975,246 | 432 |  |
| `994f845` | `hairpins` | 1409467387 | 10 | 895,264 | 0 |  |
| `994f845` | `calendars` | 1426158316 | 4 | 2,163,302 | 0 |  |
| `994f845` | `io` | 85692404 | 9 | 919,339 | 1 |  |
| `994f845` | `xdp` | 1509811808 | 10 | 1,076,164 | 2 |  |
| `994f845` | `direct` | 2096072153 | 12 | 1,249,306 | 9 |  |
| `994f845` | `zones` | 696443768 | 8 | 909,842 | 16 |  |
| `994f845` | `votes`, by the first checker | 1827259240 | 1 | 447,597 | 33 |  |
| `994f845` | `defects` | 1120757960 | 12 | 1,915,291 | 87 | W 1 |
| `994f845` | `disks`, by the first checker | 1190979693 | 2 | 304,061 | 6 |  |
| `994f845` | `strain` | 1833329633 | 9 | 1,448,786 | 124 |  |
| `994f845` | `paths` | 108813110 | 10 | 1,004,515 | 54 |  |
| `994f845` | `takeover` | 1831420479 | 10 | 797,529 | 12 |  |
| `994f845` | `defects`, by the first checker, without `routes_leave_out_subscribers` | 1762644785 | 10 | 1,594,162 | 153 | G5 4, W 1 |
| `994f845` | `paths --episodes split_with_etcd_on_both_sides --seconds 30` | 117292297 | 4 | 598,378 | 26 |  |
| `994f845` | `zones --episodes split_with_etcd_on_both_sides,splits,zones,even_split,uneven_split --seconds 60` | 331160804 | 6 | 1,097,055 | 270 |  |
| `994f845` | `thirds --episodes thirds,storm,chaos,fault_without_etcd --seconds 90 --set node.workers=2` | 1098372119 | 9 | 1,317,695 | 151 | L2 2 |
| `994f845` | `strain --episodes frozen_main_thread,partner_of_frozen_main_dies,partner_of_frozen_main_dies_at_once,frozen_worker,frozen_thread,starved,partner_of_starved_dies --seconds 90` | 672496359 | 13 | 1,415,772 | 208 |  |
| `994f845` | `upkeep --episodes collector,rejudge,restore --seconds 70` | 519886839 | 7 | 993,397 | 767 |  |
| `994f845` | `takeover --episodes router_link_loses_large,router_link_loses_some,routers_come_and_go,lossy_router_link_then_crash,lost_routers --seconds 80` | 356010607 | 9 | 1,236,848 | 58 |  |
| `994f845` | `xdp --episodes stale,path_turns_slow,slow_path_then_crash,slow_everywhere,stall_after_loss,small_mtu --seconds 80` | 1585146675 | 11 | 1,287,462 | 177 |  |
| `994f845` | `takeover --episodes sleeper --seconds 0` | 1553619635 | 1 | 138,632 | 0 |  |
| `994f845` | `three --episodes chaos,two_crashes,storm,fault_without_etcd,frozen_main_thread --seconds 90` | 347649126 | 8 | 1,427,903 | 27 |  |
| `994f845` | `tight --episodes storm,split_then_crash,split_comes_and_goes,rejudge_amid_faults,chaos --seconds 80` | 828415844 | 7 | 2,037,463 | 201 | L2 1 |
| `994f845` | `zones --episodes split_with_etcd_on_both_sides,split_between_shards --seconds 40` | 135174904 | 5 | 951,121 | 71 |  |
| `994f845` | `thirds --episodes thirds --seconds 100 --set node.park_from_bytes=256` | 1712257698 | 13 | 1,566,255 | 0 |  |
| `994f845` | `hairpins --episodes frozen_main_thread,partner_of_frozen_main_dies_at_once,split_then_crash,stale,rejudge,overload --seconds 80` | 2086738549 | 7 | 1,431,927 | 1 |  |
| `2c8aa32` | `thirds --episodes thirds,storm --seconds 70` | 1113869487 | 4 | 1,305,640 | 0 |  |
| `2c8aa32` | `upkeep` | 2003480001 | 7 | 1,109,884 | 123 |  |
| `2c8aa32` | `takeover --episodes server,planned --seconds 0` | 1990239471 | 18 | 1,967,837 | 0 |  |
| `2c8aa32` | `paths` | 936584703 | 10 | 1,115,876 | 0 |  |
| `2c8aa32` | `strain` | 963557313 | 9 | 1,518,784 | 0 |  |
| `2c8aa32` | `io` | 1151318361 | 9 | 1,002,885 | 7 |  |
| `2c8aa32` | `thirds --episodes thirds,storm --seconds 70` | 1113869487 | 4 | 1,308,097 | 2 |  |
| `2c8aa32` | `xdp` | 336903857 | 7 | 899,001 | 8 |  |
| `2c8aa32` | `direct` | 150594236 | 8 | 969,808 | 0 |  |
| `3c1be57` | `defects` | 1047810179 | 12 | 1,934,614 | 14 |  |
| `3c1be57` | `overlap` | 1513968227 | 9 | 923,647 | 0 |  |
| `3c1be57` | `upkeep` | 1485858554 | 7 | 961,972 | 149 | L2 1 |
| `3c1be57` | `thirds` | 1243658995 | 4 | 487,429 | 2 |  |
| `3c1be57` | `late` | 1612529985 | 3 | 345,369 | 1 |  |
| `3c1be57` | `tight` | 1233765336 | 9 | 1,197,739 | 48 |  |
| `3c1be57` | `takeover` | 31361889 | 11 | 820,204 | 4 |  |
| `3c1be57` | `strain` | 36642971 | 9 | 1,302,727 | 1 |  |
| `3c1be57` | `paths` | 2120771306 | 10 | 893,616 | 0 |  |
| `3c1be57` | `zones` | 740079282 | 6 | 1,029,407 | 0 |  |
| `3c1be57` | `three` | 1340488148 | 8 | 1,169,108 | 0 |  |
| `3c1be57` | `hairpins` | 1718424150 | 9 | 1,113,115 | 8 |  |
| `3b3e3f0` | `defects` | 616696893 | 12 | 1,956,375 | 0 |  |
| `3b3e3f0` | `votes` | 1858817908 | 1 | 508,628 | 0 |  |
| `3b3e3f0` | `disks` | 1829417232 | 2 | 294,836 | 0 |  |
| `3b3e3f0` | `xdp` | 1771289175 | 7 | 964,215 | 0 |  |
| `3b3e3f0` | `io` | 554717087 | 6 | 1,090,323 | 2 |  |
| `3b3e3f0` | `direct` | 1419493520 | 8 | 947,656 | 0 |  |
| `3b3e3f0` | `votes disks`, by the first checker | 1284687208, 1912150789 | 3 | 787,021 | 3 |  |
| `3b3e3f0` | `calendars` | 1786657628 | 4 | 1,972,312 | 0 |  |

## The check after the dating of late batches
This was independent, and the checker was unchanged. It had 33 labs, 234 episodes and 34 M packets, of which the client missed none. **No run broke a promise, and none was repeated or left out.**
All 18 scenarios ran on `a0d7cdb`. Nine labs ran on `f7cc0ba`, which changed the steward, and four short ones on `b6753fa`, which changed the failure detector. A frozen worker cost 294 ms there, of the 300 allowed. Four labs at a time shared 32 busy CPUs with other work.
The seeds were fresh, but for 1098372119 and 828415844, which had shown the false step of the calendar. A seed does not repeat the timing, so their passing says less than the labs below.

Four more labs aimed at the paused backup, with a script that is not part of the project. Each had three nodes and 400 UDP flows with a timeout of 6 s. One node was paused, another was killed 10 ms later, and the first then woke.
Each flow got one packet from outside, at a random time from 0.6 s before its timeout to 1.5 s after. Then `keel who` was asked about 58 of them. `3b3e3f0`, from before the fix, is the control.

| Commit | Pause | Seed | Lost, of those sent before the timeout | The last that passed, after the timeout | Holders not named |
|---|---|---|---|---|---|
| `3b3e3f0` | 1.5 s | 597086435 | 0 of 97 | 1.50 s | 11 |
| `a0d7cdb` | 0.7 s | 1320449271 | 0 of 113 | 0.10 s | 0 |
| `a0d7cdb` | 1.5 s | 51462317 | 0 of 129 | 0.10 s | 0 |
| `a0d7cdb` | 2.8 s | 923516542 | 0 of 121 | 0.09 s | 0 |

**Not run:** the selftest, `audit/reuse.py`, the first checker, and on the two later commits the scenarios that the table does not give for them. The machine's own calendar was never set, and the checker's calendars do not fire the kernel's timer that `7211196` relies on.
No episode aims at an exposed shard whose owner alone lacks etcd, or at a new copy under a delay that comes and goes, and none times a copy. So for those two fixes this shows only that nothing else broke.

| Commit | Arguments | Seed | Episodes | Packets | The client's stalls | Breaches |
|---|---|---|---|---|---|---|
| `a0d7cdb` | `calendars` | 412661339 | 4 | 1,604,147 | 0 | 0 |
| `a0d7cdb` | `thirds` | 2032934912 | 4 | 515,163 | 0 | 0 |
| `a0d7cdb` | `tight` | 331797259 | 8 | 1,234,121 | 1 | 0 |
| `a0d7cdb` | `upkeep` | 1657279550 | 7 | 1,061,238 | 55 | 0 |
| `a0d7cdb` | `overlap` | 81794741 | 6 | 988,033 | 0 | 0 |
| `a0d7cdb` | `takeover` | 925902121 | 10 | 848,412 | 20 | 0 |
| `a0d7cdb` | `three` | 795377249 | 7 | 850,307 | 28 | 0 |
| `a0d7cdb` | `hairpins` | 881288983 | 12 | 1,040,524 | 27 | 0 |
| `a0d7cdb` | `tight --episodes stall_then_crash,long_pause,storm,chaos,split_then_crash --seconds 60` | 852764098 | 8 | 1,644,122 | 109 | 0 |
| `a0d7cdb` | `defects` | 1172491001 | 12 | 1,940,558 | 22 | 0 |
| `a0d7cdb` | `votes` | 419560544 | 1 | 449,925 | 34 | 0 |
| `a0d7cdb` | `disks` | 1335847290 | 2 | 409,093 | 2 | 0 |
| `a0d7cdb` | `xdp` | 1465162809 | 8 | 870,531 | 0 | 0 |
| `a0d7cdb` | `io` | 1742511826 | 8 | 873,277 | 1 | 0 |
| `a0d7cdb` | `strain` | 1469301658 | 9 | 1,729,508 | 1 | 0 |
| `a0d7cdb` | `paths` | 1799503816 | 10 | 959,850 | 4 | 0 |
| `a0d7cdb` | `direct` | 607205315 | 12 | 860,874 | 0 | 0 |
| `a0d7cdb` | `zones` | 1390740871 | 7 | 964,089 | 2 | 0 |
| `a0d7cdb` | `late` | 17327002 | 3 | 357,253 | 0 | 0 |
| `a0d7cdb` | `thirds --episodes thirds,chaos,fault_without_etcd --seconds 60 --set node.workers=2` | 248804908 | 9 | 1,009,219 | 0 | 0 |
| `f7cc0ba` | `tight --episodes forget_the_last_copy,stall_then_crash,crash_while_copying,stall_wake_crash,all_but_one_paused --seconds 60` | 909321909 | 15 | 1,619,264 | 0 | 0 |
| `f7cc0ba` | `calendars --episodes calendars,stall_then_crash,forget_the_last_copy --seconds 45` | 455239148 | 3 | 1,957,495 | 0 | 0 |
| `f7cc0ba` | `overlap --episodes slow_path_then_crash,path_comes_and_goes,flapping_path,crash_while_copying,deaf_etcd_leader,no_tcp --seconds 60` | 1314207578 | 9 | 1,114,449 | 0 | 0 |
| `f7cc0ba` | `thirds --episodes thirds,storm,chaos,fault_without_etcd --seconds 90 --set node.workers=2` | 1098372119 | 10 | 1,684,718 | 0 | 0 |
| `f7cc0ba` | `tight --episodes storm,split_then_crash,split_comes_and_goes,rejudge_amid_faults,chaos --seconds 80` | 828415844 | 7 | 2,051,939 | 0 | 0 |
| `f7cc0ba` | `zones` | 1444362477 | 9 | 1,640,372 | 0 | 0 |
| `f7cc0ba` | `thirds` | 574550426 | 4 | 529,260 | 0 | 0 |
| `f7cc0ba` | `takeover --episodes planned,crash_amid_a_move,deaf_etcd_leader,no_tcp,long_pause --seconds 40` | 1037903730 | 4 | 732,921 | 0 | 0 |
| `f7cc0ba` | `three` | 1451782727 | 9 | 1,163,521 | 0 | 0 |
| `b6753fa` | `takeover --seconds 20` | 194716023 | 5 | 393,497 | 0 | 0 |
| `b6753fa` | `thirds` | 470266700 | 4 | 498,347 | 0 | 0 |
| `b6753fa` | `three --seconds 15 --episodes two_crashes,stall_then_crash,kill,all_cut` | 1405931766 | 4 | 341,005 | 1 | 0 |
| `b6753fa` | `paths --seconds 18` | 1798120358 | 4 | 337,249 | 0 | 0 |

## The check after the fixes to lost routers, hung threads and beacons
This was independent, and neither checker was changed. It had 126 labs, 1,009 episodes and 135 M packets, of which the client missed none, and ten more labs as controls on `c6c4500`, from before the fixes. No run was left out.
**On the last code, `3a39c68`, the first checker's whole check ran three times**, with `votes` and `disks`. Its `defects` ran once, and so did the present checker's `defects` and six other scenarios. No flow was lost, and no mapping or verdict was wrong.
Four labs at a time shared 32 CPUs with other work, at a load of 30 to 210. Where the client stalled over a hundred times, the results that depend on time are weak.

### Every breach

| Promise | What happened | Whose |
|---|---|---|
| G5, in `xdp` on `a2b73d9` | A connection that had truly been reset kept its long timeout, and let in a packet | **Keel's**, and [mended](bugs/nat-challenge-that-undoes-an-rst-is-forgotten.md) by `e6f6ffe` |
| N10, in `reuse.py --cookies` on `a2b73d9` | One connection of 7,485 hung, after a lost RST and two late SYNs | **Keel's**, and [mended](bugs/nat-former-connection-displaced-by-its-deadline.md) by `9a7847e` |
| B1, in `stall_after_loss` on `3a39c68`, seeds 541914936 and 1205398122 | A pause just after another node's loss was mended cost 469 and 331 ms. The episode allows a second, so the checker was silent | **Not settled**: see below |
| W, in the first checker's `split_with_etcd_on_both_sides`, all three times | 4 s, where it allows 2 | The [known defect](#the-partition-with-etcd-on-both-sides). The present checker's **sides** held |
| G5, by the first checker, 225 times | Packets got in on TCP flows that it had closed | The first client's: see below |
| B3 and C4, in `hairpins` with a flood on `a2b73d9` | One flow was missing from four listings | The checker's. A visitor had hit a port of the flood's subscribers, whom it does not ask `keel flows` for |

**The two slow pauses.** They were among 30 on that commit, whose median was 178 ms. The control had 23, with a median of 187 and at most 279, and so few do not tell the two apart.
In the 469 ms, two of four nodes were left. The takeover was committed after 161 ms. Packets then came up to 250 ms late and half were lost, also of shards that had not moved, until 16 new copies were complete, and one node warned of overload.
That looks like a want of CPU, at a load of about 100, but was not shown to be. The other record was not kept.

**The first client's G5.** The headers of all TCP segments were captured at both hosts, and what each received was replayed through a receiver of RFC 9293 and 5961. **In all 225 cases the connection was still open at one end.**
For example, bytes 1 to 1,036 were lost, 1 to 49 were sent in their place, and the RST then had the number 1,037, where its receiver expected 50. A real end challenges that, and this client does not.
Of the 37,145 connections in those 30 records that had truly ended, two let a packet in, at 2.0 and 2.9 s after the timeout, which the judge allowed since their shards had stood still.
Each had a retransmission with new data that began before what Keel had seen acknowledged, and a FIN that the client never acknowledged, so [it is not believed](../docs/dev/tcp.md#how-a-connection-ends).
As a control, the present client ran `tight` and `direct` on `3a39c68`, and none got in. In `tight` the capture had 0.2% fewer packets than the record, which was not traced.

### Outages over 300 ms
A single server's failure took at most 246 ms in 178 episodes, and that was a frozen worker. Apart from the two pauses and the W above, the longer ones were all in episodes for which no time is promised.

| Episodes | Times | Longest | What the record shows |
|---|---|---|---|
| Partitions, also with three sides or a restart | 60 | 4.7 s | Shards with no holder on the side that stays stop for the cut |
| Several nodes stalled, cut or dead, or one without etcd | 153 | 3.3 s | Shards lack a holder or a failover until the fault is mended |
| `overload`, and a flood without routers | 41 | 3.5 s | The workers share one busy CPU, and some flows pass nothing while the flood lasts. The control had up to 3.3 s |
| Every path slow, or those to a node's exits | 21 | 5.1 s | For as long as the delay lasts |
| `old_disk_votes` | 8 | 11.3 s | etcd has no majority for 8 s, and service returned up to 3.3 s after the mend. The control had 8.2 and 10.4 s |

With a crash during it, `all_cut` often ends up to 2 s after the cut is mended. On AF_XDP that was 6 of 9 times, and 5 of 9 in the control. The cause was not traced.

### The runs
*First* is the checker as it was at `722cfc6`. Its `defects` ran without `routes_leave_out_subscribers`, which it cannot play. *Extended* is the present one with ten more episodes, which are not part of the project.
In `exits` a node loses its routers while a backup fills or etcd is down, and then also meets a second such node, a failed exit, its own death, a cut, slow paths or a flood. `sides` has three sides, and a restart in a partition.

`audit/reuse.py` hung no other connection. On `a2b73d9` it ran with `--cookies` (seed 1, which hung one, and 70921), with `--inbound` (48113) and plainly (5527). On `cf1a58f` it ran with `--cookies` (83117, 26440) and with both (9312),
and on `3a39c68` plainly (60458) and with `--cookies` (41777). **Not run:** the selftest. No episode makes a link thin.

| Commit | Checker | Arguments | Seed | Episodes | Load | The client's stalls | Outages over 300 ms | Breaches |
|---|---|---|---|---|---|---|---|---|
| `a2b73d9` | first | `defects` | 324517882 | 10 | 144 | 6 | 3 | W 1, G5 3 |
| `a2b73d9` | present | `overlap --episodes lost_routers,routers_come_and_go,lossy_router_link_then_crash,stall_then_crash,crash_then_stall,chaos,overload --seconds 80` | 734184610 | 9 | 148 | 0 | 3 |  |
| `a2b73d9` | present | `strain --episodes frozen_worker,frozen_thread,frozen_main_thread,partner_of_frozen_main_dies,partner_of_frozen_main_dies_at_once,starved,partner_of_starved_dies --seconds 80` | 406344787 | 10 | 146 | 0 |  |  |
| `a2b73d9` | present | `zones --episodes splits,zones,split_with_etcd_on_both_sides,even_split,uneven_split,lost_routers --seconds 70` | 706689702 | 8 | 147 | 3 | 5 |  |
| `a2b73d9` | present | `xdp --episodes lost_routers,routers_come_and_go,stale,path_turns_slow,slow_path_then_crash,slow_everywhere,router_link_loses_large --seconds 80` | 718327653 | 14 | 154 | 10 | 2 | G5 1 |
| `a2b73d9` | extended | `overlap --episodes exits --seconds 0` | 1415372972 | 8 | 158 | 0 | 4 |  |
| `a2b73d9` | extended | `hairpins --episodes exits --seconds 0` | 1760414818 | 8 | 160 | 0 | 3 |  |
| `a2b73d9` | extended | `xdp --episodes exits --seconds 0` | 1895474036 | 8 | 160 | 0 | 4 |  |
| `a2b73d9` | extended | `paths --episodes sides,splits --seconds 70` | 145387482 | 6 | 158 | 0 | 6 |  |
| `a2b73d9` | extended | `direct --episodes exits,sides --seconds 0` | 455557868 | 10 | 156 | 1 | 4 |  |
| `a2b73d9` | extended | `three --episodes exits,sides --seconds 0` | 1118470545 | 10 | 154 | 1 | 4 |  |
| `a2b73d9` | extended | `io --episodes exits --seconds 0` | 1126238671 | 8 | 142 | 0 | 2 |  |
| `a2b73d9` | extended | `tight --episodes exits,rejudge --seconds 0` | 866102501 | 10 | 128 | 4 | 1 |  |
| `a2b73d9` | present | `paths` | 733333364 | 10 | 128 | 3 |  |  |
| `a2b73d9` | present | `defects` | 774600643 | 12 | 119 | 1 | 3 |  |
| `a2b73d9` | first | `defects --episodes (its first seven)` | 2044498429 | 7 | 124 | 14 | 1 | G5 1 |
| `a2b73d9` | present | `late --episodes rejudge,stale,overload,kill_in_a_flood --seconds 70` | 1026496974 | 6 | 128 | 2 | 3 |  |
| `a2b73d9` | extended | `zones --episodes sides --seconds 60` | 708418865 | 5 | 117 | 15 | 5 |  |
| `a2b73d9` | present | `io --episodes frozen_worker,frozen_io_thread,frozen_thread,frozen_main_thread,lost_routers --seconds 70` | 1083038559 | 14 | 139 | 5 |  |  |
| `a2b73d9` | present | `takeover --episodes frozen_worker,partner_of_frozen_main_dies_at_once,lost_routers,router_link_loses_large --seconds 80` | 713527692 | 11 | 105 | 10 |  |  |
| `a2b73d9` | extended | `thirds --episodes exits,thirds --seconds 0` | 52043056 | 12 | 143 | 0 | 6 |  |
| `a2b73d9` | extended | `upkeep --episodes exits,pool --seconds 0` | 315943440 | 9 | 151 | 10 | 2 |  |
| `a2b73d9` | extended | `hairpins --episodes exits,chaos,storm --seconds 110` | 545861554 | 16 | 45 | 1 | 7 | B3 1, C4 3 |
| `a2b73d9` | extended | `three --episodes exits,sides,chaos --seconds 110 --set node.workers=2` | 71349685 | 13 | 45 | 0 | 7 |  |
| `a2b73d9` | extended | `tight --episodes exits,sides,storm --seconds 110` | 680706945 | 13 | 45 | 0 | 6 |  |
| `a2b73d9` | present | `strain --episodes strain,splits,chaos,rejudge --seconds 110` | 1140124710 | 12 | 45 | 3 | 3 |  |
| `a2b73d9` | present | `paths --episodes paths,stale,flapping_path,stall_after_loss,loss_everywhere --seconds 110` | 372660320 | 17 | 48 | 0 |  |  |
| `a2b73d9` | extended | `xdp --episodes exits,sides,storm --seconds 110` | 732844685 | 16 | 65 | 1 | 10 |  |
| `e6f6ffe` | first | `overlap` | 736492541 | 6 | 116 | 134 | 2 | G5 5 |
| `e6f6ffe` | first | `takeover` | 486018914 | 11 | 108 | 51 |  | G5 1 |
| `e6f6ffe` | first | `hairpins` | 454168060 | 10 | 139 | 243 | 1 |  |
| `e6f6ffe` | first | `tight` | 1322476674 | 9 | 134 | 883 | 1 | G5 11 |
| `e6f6ffe` | first | `xdp` | 2048225053 | 5 | 144 | 92 | 1 | G5 1 |
| `e6f6ffe` | first | `direct` | 7170042 | 11 | 157 | 271 | 3 | G5 5 |
| `e6f6ffe` | first | `three` | 2064931065 | 5 | 201 | 664 | 2 |  |
| `e6f6ffe` | first | `zones` | 679015825 | 8 | 199 | 735 |  |  |
| `e6f6ffe` | first | `io` | 966864966 | 4 | 212 | 628 |  |  |
| `e6f6ffe` | first | `disks` | 1013838504 | 2 | 201 | 360 |  |  |
| `e6f6ffe` | first | `votes` | 2089850545 | 1 | 212 | 191 | 1 |  |
| `e6f6ffe` | first | `defects` | 2017807521 | 10 | 201 | 176 | 3 | W 1, G5 2 |
| `e6f6ffe` | present | `paths` | 829420311 | 10 | 208 | 243 |  |  |
| `e6f6ffe` | present | `strain` | 538776427 | 9 | 212 | 38 | 3 |  |
| `e6f6ffe` | present | `upkeep` | 848770425 | 7 | 212 | 233 | 1 |  |
| `e6f6ffe` | present | `calendars` | 1058968097 | 4 | 208 | 46 |  |  |
| `e6f6ffe` | present | `thirds` | 658242799 | 4 | 174 | 2 | 3 |  |
| `e6f6ffe` | present | `late` | 1928925503 | 3 | 166 | 3 |  |  |
| `e6f6ffe` | present | `defects` | 1041751946 | 12 | 136 | 20 | 3 |  |
| `e6f6ffe` | first | `takeover` | 1685795466 | 10 | 136 | 0 |  | G5 2 |
| `e6f6ffe` | first | `overlap` | 709257555 | 8 | 134 | 3 | 2 |  |
| `e6f6ffe` | first | `hairpins` | 888334597 | 7 | 106 | 109 | 2 |  |
| `e6f6ffe` | first | `tight` | 1692158670 | 11 | 104 | 218 | 2 | G5 20 |
| `e6f6ffe` | first | `xdp` | 1847470057 | 6 | 99 | 91 | 2 | G5 6 |
| `e6f6ffe` | first | `direct` | 125615866 | 9 | 101 | 55 | 3 | G5 3 |
| `e6f6ffe` | first | `three` | 1641734273 | 8 | 101 | 49 | 2 |  |
| `e6f6ffe` | first | `zones` | 1015544721 | 7 | 100 | 103 | 1 |  |
| `e6f6ffe` | first | `io` | 1663966172 | 9 | 95 | 13 | 3 |  |
| `e6f6ffe` | first | `disks` | 420461636 | 2 | 84 | 4 |  |  |
| `e6f6ffe` | first | `votes` | 1172557569 | 1 | 84 | 56 | 1 |  |
| `e6f6ffe` | first | `takeover` | 1375498836 | 12 | 126 | 78 |  | G5 2 |
| `e6f6ffe` | first | `overlap` | 301356036 | 7 | 128 | 88 | 4 |  |
| `e6f6ffe` | first | `hairpins` | 804164199 | 9 | 136 | 218 | 2 |  |
| `e6f6ffe` | first | `tight` | 1452742841 | 11 | 108 | 310 | 3 | G5 42 |
| `e6f6ffe` | first | `xdp` | 1769618478 | 10 | 126 | 7 | 4 |  |
| `e6f6ffe` | first | `direct` | 1339480419 | 10 | 136 | 14 | 1 | G5 7 |
| `e6f6ffe` | first | `three` | 1001024584 | 9 | 128 | 44 | 1 |  |
| `cf1a58f` | first | `zones` | 1799841352 | 8 | 108 | 159 | 3 |  |
| `cf1a58f` | first | `io` | 1731611303 | 12 | 111 | 2 | 5 | G5 7 |
| `cf1a58f` | first | `disks` | 1589285777 | 2 | 110 | 2 |  |  |
| `cf1a58f` | first | `votes` | 212427000 | 1 | 113 | 0 | 1 |  |
| `cf1a58f` | present | `xdp --episodes lost_routers,routers_come_and_go,stale,path_turns_slow,slow_path_then_crash,slow_everywhere,router_link_loses_large --seconds 80` | 1000412986 | 12 | 106 | 44 | 2 |  |
| `cf1a58f` | extended | `hairpins --episodes exits,sides --seconds 0` | 855344761 | 10 | 113 | 31 | 6 |  |
| `c6c4500` | extended | `io --episodes overload --seconds 41` | 2095528784 | 7 | 98 | 52 | 7 |  |
| `cf1a58f` | extended | `io --episodes overload --seconds 41` | 331379448 | 6 | 98 | 13 | 6 |  |
| `c6c4500` | extended | `xdp --episodes overload --seconds 41` | 2002604448 | 6 | 94 | 1 | 6 |  |
| `cf1a58f` | extended | `xdp --episodes overload --seconds 41` | 268712179 | 7 | 84 | 2 | 7 |  |
| `c6c4500` | extended | `xdp --episodes all_cut --seconds 41` | 1897644377 | 9 | 75 | 2 | 9 |  |
| `cf1a58f` | extended | `xdp --episodes all_cut --seconds 41` | 71602780 | 9 | 62 | 5 | 9 |  |
| `c6c4500` | extended | `votes --seconds 41` | 1113896333 | 2 | 60 | 13 | 2 |  |
| `cf1a58f` | extended | `votes --seconds 41` | 1631405798 | 2 | 63 | 64 | 2 |  |
| `cf1a58f` | present | `strain --episodes frozen_worker,frozen_thread,frozen_main_thread,partner_of_frozen_main_dies,partner_of_frozen_main_dies_at_once --seconds 80` | 1192176046 | 9 | 58 | 62 |  |  |
| `cf1a58f` | extended | `zones --episodes sides,splits,split_with_etcd_on_both_sides --seconds 60` | 1184417398 | 5 | 60 | 3 | 5 |  |
| `cf1a58f` | extended | `three --episodes exits,sides --seconds 0` | 1584490183 | 10 | 68 | 31 | 5 |  |
| `3a39c68` | first | `overlap` | 144330466 | 8 | 82 | 101 | 8 |  |
| `3a39c68` | first | `takeover` | 1468676058 | 9 | 82 | 27 |  | G5 1 |
| `3a39c68` | first | `hairpins` | 1818649240 | 9 | 82 | 104 | 1 |  |
| `3a39c68` | first | `tight` | 1167563969 | 10 | 111 | 429 | 1 | G5 6 |
| `3a39c68` | first | `xdp` | 420339239 | 10 | 110 | 84 | 1 | G5 1 |
| `3a39c68` | first | `direct` | 93795312 | 9 | 110 | 61 | 1 | G5 4 |
| `3a39c68` | first | `three` | 827809594 | 5 | 114 | 311 |  | G5 1 |
| `3a39c68` | first | `zones` | 1673446393 | 9 | 111 | 689 | 2 |  |
| `3a39c68` | first | `io` | 1217267949 | 10 | 110 | 81 | 5 |  |
| `3a39c68` | first | `disks` | 1101045747 | 2 | 116 | 59 |  |  |
| `3a39c68` | first | `votes` | 104526014 | 1 | 114 | 97 | 1 |  |
| `3a39c68` | first | `defects` | 541914936 | 10 | 116 | 64 | 4 | W 1, G5 5 |
| `3a39c68` | present | `paths` | 437793944 | 10 | 113 | 23 |  |  |
| `3a39c68` | present | `strain` | 938837373 | 9 | 104 | 85 | 3 |  |
| `3a39c68` | present | `upkeep` | 1664859799 | 7 | 102 | 225 | 1 |  |
| `3a39c68` | present | `calendars` | 477188870 | 4 | 91 | 500 |  |  |
| `3a39c68` | present | `thirds` | 1707154860 | 4 | 82 | 41 | 3 |  |
| `3a39c68` | present | `late` | 1813622594 | 3 | 80 | 54 |  |  |
| `3a39c68` | present | `defects` | 285469923 | 12 | 94 | 167 | 3 |  |
| `3a39c68` | first | `takeover` | 52787439 | 10 | 91 | 22 |  |  |
| `3a39c68` | first | `overlap` | 1006012361 | 7 | 86 | 21 | 4 | G5 2 |
| `3a39c68` | first | `hairpins` | 715528352 | 10 | 94 | 17 | 1 |  |
| `3a39c68` | first | `tight` | 1544097300 | 13 | 91 | 72 | 4 | G5 38 |
| `3a39c68` | first | `xdp` | 1208433789 | 8 | 90 | 40 | 1 | G5 1 |
| `3a39c68` | first | `direct` | 859078703 | 10 | 94 | 46 | 1 |  |
| `3a39c68` | first | `three` | 2051145937 | 6 | 94 | 255 | 2 |  |
| `3a39c68` | first | `zones` | 1066856163 | 8 | 91 | 253 | 1 |  |
| `3a39c68` | first | `io` | 589214243 | 7 | 90 | 59 | 4 | G5 6 |
| `3a39c68` | first | `disks` | 1565867991 | 2 | 93 | 4 |  |  |
| `3a39c68` | first | `votes` | 667662564 | 1 | 88 | 29 | 1 |  |
| `3a39c68` | first | `takeover` | 854667851 | 10 | 89 | 300 |  | G5 4 |
| `3a39c68` | first | `overlap` | 1125502251 | 7 | 84 | 127 | 5 |  |
| `3a39c68` | first | `hairpins` | 797887212 | 5 | 85 | 65 |  |  |
| `3a39c68` | first | `tight` | 1677166371 | 11 | 88 | 155 | 2 | G5 30 |
| `3a39c68` | first | `xdp` | 1599563352 | 7 | 89 | 21 | 1 | G5 3 |
| `3a39c68` | first | `direct` | 909083354 | 9 | 83 | 63 | 2 | G5 5 |
| `3a39c68` | first | `three` | 743650704 | 7 | 97 | 67 | 2 |  |
| `3a39c68` | first | `zones` | 186147836 | 2 | 107 | 80 | 1 |  |
| `3a39c68` | first | `io` | 737895271 | 7 | 102 | 64 | 5 |  |
| `3a39c68` | first | `disks` | 1428888 | 2 | 103 | 62 |  |  |
| `3a39c68` | first | `votes` | 541500295 | 1 | 107 | 60 | 1 |  |
| `3a39c68` | present | `tight` | 399723387 | 9 | 103 | 101 | 2 |  |
| `3a39c68` | present | `direct` | 1029342207 | 9 | 107 | 0 | 1 |  |
| `c6c4500` | extended | `defects --episodes stall_after_loss --seconds 41` | 1560601037 | 4 | 74 | 1 |  |  |
| `c6c4500` | extended | `takeover --episodes stall_after_loss --seconds 41` | 344618581 | 4 | 74 | 2 |  |  |
| `3a39c68` | extended | `defects --episodes stall_after_loss --seconds 110` | 969603088 | 7 | 72 | 1 |  |  |
| `3a39c68` | extended | `takeover --episodes stall_after_loss --seconds 110` | 227995507 | 6 | 72 | 14 |  |  |
| `c6c4500` | extended | `defects --episodes stall_after_loss --seconds 41` | 570832493 | 4 | 66 | 1 |  |  |
| `c6c4500` | extended | `defects --episodes stall_after_loss --seconds 41` | 1248621369 | 4 | 66 | 2 |  |  |
| `3a39c68` | extended | `defects --episodes stall_after_loss --seconds 110` | 1205398122 | 8 | 102 | 4 | 1 |  |
| `3a39c68` | extended | `defects --episodes stall_after_loss --seconds 110` | 161641322 | 7 | 112 | 2 |  |  |
| `c6c4500` | extended | `defects --episodes stall_after_loss --seconds 41` | 1767574627 | 4 | 73 | 0 |  |  |
| `c6c4500` | extended | `defects --episodes stall_after_loss --seconds 41` | 1086831155 | 3 | 112 | 2 |  |  |
| `3a39c68` | extended | `hairpins --episodes exits,sides --seconds 0` | 1667440038 | 10 | 78 | 2 | 7 |  |

## The check after the fix to kept copies beside a later run
This was independent, on `1de9fb8`, which has [that fix](bugs/kept-copy-beside-a-later-run.md). Neither checker was changed. It had 12 labs, 78 episodes and 13 M packets, of which the client missed none, four labs at a time at a load of 30 to 57.
No run was repeated or left out. **Eleven labs had no breach but the first client's G5. `three` failed: etcd lost its majority, and the cluster never came back.**

**`three`.** In `storm`, the servers of n1 and n0 were killed just as n2's member of etcd was joining them. That etcd exited ("discovery failed"), and nothing started it again.
The package does, after a second. The lab does so from a thread of the program that started the member, and the checker's `keel-lab restart` had long exited; the checker itself restarts only nodes.
The other two guards waited for n2, as they should, and all 24 shards stalled for the four minutes that the lab had left. `keel status` said so.
As a control, the three members were started through their guards on copies of those disks, with no nodes. Two waited in the same way, and all three were healthy 1.4 s after n2's was started.
So the lasting outage is put down to the lab's want of a supervisor, and the fix does not touch the guard. The run's other breaches fit that outage: connections timed out, no shard could list its flows, and the log had holes, with the blocks of 18 flows on no disk.
**It was not shown that those flows and events would have returned with etcd**, so this run is no evidence that they survive.

**G5.** The segments were captured and replayed as above. In all 43 cases the connection was still open at one end, and none that had truly ended let a packet in. In `tight` the capture again lacked 0.2% of the packets.

B1 held wherever it was checked. The longest outage outside `three` was 10.6 s, in `old_disk_votes`. **Not run:** `defects`, the selftest, and the present checker's other scenarios. No episode damages an entry of the map, which the mended case needs.

| Checker | Scenario | Seed | Episodes | Outages over 300 ms | Breaches |
|---|---|---|---|---|---|
| first | `disks` | 803530584 | 2 |  |  |
| first | `overlap` | 370398427 | 10 | 6 |  |
| first | `takeover` | 417065746 | 10 |  | G5 1 |
| first | `three` | 1921170899 | 6 | 2 | U1 1, B3 (TCP) 23, B3 (listed) 299,976, L2 20, L1 (time) 1, L1 18 |
| first | `votes` | 1819432753 | 1 | 1 |  |
| first | `zones` | 1509992106 | 9 | 1 |  |
| present | `thirds` | 2108181286 | 4 | 3 |  |
| first | `hairpins` | 338298120 | 11 | 2 |  |
| first | `tight` | 1251112681 | 6 | 1 | G5 32 |
| first | `xdp` | 433831392 | 9 | 2 | G5 8 |
| first | `direct` | 8682371 | 2 |  |  |
| first | `io` | 1217904603 | 8 | 3 | G5 2 |

## The check of 0.2.0
This was independent. It began at `ae31062` and was repeated on the final code, `5ab6cd8`. [The list of promises](audit-promises-of-0.2.0.md#added-in-020) has fourteen new rows.
The final code had 13 labs, 82 episodes and 13.5 M packets, one lab at a time on six CPUs, at a load of 9 to 32. The earlier labs ran up to three at a time, at a load of up to 93. The client missed no packet.

**On the final code no flow changed its mapping, shared a port or let in what was forbidden. Twelve labs had no breach. `tight` failed, because the checker left a member of etcd paused.** No failed run is left out. Once the checker woke that member, `tight` ran again with the same seed on the same programs, and had no breach.

### What was found
| Found by | What | Outcome |
|---|---|---|
| Seed 645204658552 | A backup that took over had never heard the kept copy's node, and withdrew the permission to enlist it. When it came back without etcd, the shard went on with two holders of three | [Mended](bugs/state-enlistment-forgotten-after-a-stand-in.md) in `ea8895e` |
| Seed 645204666465 | An owner lost three backups in 1.2 s. Each time that expiry could run again, it put off a record that had been overdue before the break. A packet from the flow's remote end then revived it, 1.5 s after its timeout | Mended in `2e87d76`: a record that was overdue while the shard served gets no grace. The sweep could have taken it then anyway |
| `memif` | With parking on rings and no fault, 0.1% of packets overtook a small one that waited in the owner's card. With the lab's cards at a real-time priority none did | Mended in `3556aa0`: 151 of 144,430 before, and none of 162,384 after |
| `outlast` | Five flows expired in an outage. Each had at most 84 ms of its timeout left when its backup was killed | A limit: no owner can know so soon. The guarantees now say it |
| `upkeep` | 43 flows seemed to expire late | The judge was wrong; see below |
| `tight`, final code | Twelve shards stalled until the lab ended | The checker was wrong; see below |

**`tight`.** In `chaos` a server was paused and its node then killed. `keel-lab resume` refuses a server whose node is dead, and the checker ignored that, so that server's member of etcd stayed stopped. A lab of its own showed just that.
`keel status` warned of the member from then on. Eleven seconds later `kill` took a second one. The guard held that back when it restarted, as it must while the stopped one may alone know the latest writes, so no shard could change hands.
The run's other breaches fit that outage: connections timed out, and ten events of the block log, the last before the kill, were on no disk. `keel who` said gap for them, and named nobody wrongly.
**It was not shown that the stalled flows and those events would have returned with etcd.** At `5ab6cd8` the checker still has this fault.

**Starvation** caused no breach, and every other outage with a limit kept to it. But a stalled client leaves no calm time, so in several early labs order and acceptance were hardly judged, and the outages below are net of its stalls.

### Changes to the checker
- **New:** the scenarios `outlast`, `households` and `halves`, an inbound rule in `hairpins`, a stale file in `late`, and five checks, each with a planted breach. On `ae6bd44`, **outlast** finds 15,642 breaches and **quota** 244, so they would have seen those bugs.
- **outlast** excuses flows with under 0.3 s left. That margin was added after the five flows above, and a second reader accepted it.
- **expiry** took a gap less the client's stalls for an outage's length, so a pause of 1.2 s counted as 0.58 s. It now takes the whole gap. A second reader accepted that too.
- **A wrong turn:** for one commit, **order** excused the overtaking on rings, as something that two cards cannot avoid. The node can avoid it, by parking every packet, so that was taken back.
- After etcd was wiped, every `keel apply` of the checker was refused as stale, as the manual allows, and went unjudged. The selftest showed it by missing **pool**. The checker now forces those.
- **The selftest never passed whole.** Its second run noticed every planted breach, but at a load of 60 **accepted** did not notice the real loss of a shard. The first run's had.

### The simulator
In each thousand seeds, 700 were plain, 150 had `--bad-path` and 150 `--lasting-cuts`.

| Commit | Seeds | From | Failed |
|---|---|---|---|
| `ae31062` | 10,000 | 645204657100 | The two above |
| `9b3654b` | 3,700 | 645204700000 | |
| `2e87d76` | 10,000 | 645204800000 | |
| `5ab6cd8` | 8,700 | 645204900000 | |

### Each promise, on the final code
| Promise | Cases judged |
|---|---|
| B1 a failed server's flows resume within 300 ms | 37 |
| B2 B5 no counter is behind the packets delivered, or ahead of those sent | 685,125 |
| B3 a live flow keeps its external address and port | 9,705,360 |
| B3 a live flow is in `keel flows`, with its mapping | 1,582,464 |
| B3 G22 a flow is still there after an outage that outlasts its timeout | 64,128 |
| B3 a live flow's packets pass when all is well | 2,347,970 |
| B3 B7 no forbidden or forged packet passes | 418,150 |
| B3 no real TCP connection breaks | 2,983 |
| B4 no two live flows share an external address and port | 115,784 |
| B6 nothing leaves a shard with one copy in reach | 106,889 |
| B6 each packet arrives unharmed, at the right end, and was sent | 16,055,836 |
| U1 no node panics or exits | 53 |
| U1 the cluster settles once all is mended | 82 |
| U2 a node with an old or empty disk catches up | 20,933 |
| G6 a port rests before another flow gets it | 115,784 |
| G5 an expired flow lets nothing in | 11,400 |
| G8 no packet arrives twice | 10,497,945 |
| G8 a flow's packets leave in order when all is well | 2,256,195 |
| G10 no packet is over a second late | 10,497,945 |
| N1 N2 one address for a subscriber, and one shared port for an endpoint | 461,410 |
| N17 a rule that names subscribers keeps strangers from them | 8,590 |
| N18 a subscriber within its quotas is served, however long it lives | 4,393 |
| N19 a stream that only the far end sends on goes on | 336 |
| L1 every block used is on two disks, with its subscriber | 443,877 |
| L1 events reach a disk within 10 s of a failure | 13 |
| L2 `keel who` names the subscriber that was seen | 451 |
| L2 amid calendars that step, `keel who` is right or says gap | None |
| L3 the collector gets every event of the disks, and no other | None |
| P1 a rule holds once `keel apply` has returned | 11,245 |
| P5 `keel apply` refuses a stale file | None |
| P3 a new subscriber gets an address of the pool that was applied | None |
| P4 a flow stays ended once `keel flows kill` has returned | 88,879 |
| C1 `keel verify` finds no difference | 67 |
| C4 `keel flows` is right amid faults too | 1,349,267 |
| O3 `keel forget` says truly what it would give up | None |
| E2 an etcd that went back is warned of, and `keel restore-map` mends it | None |
| W1 W2 W3 O1 K other outages end in time | 7 |
| K1 M1 a partition stops only the lighter side's own shards, says so, and only while it lasts | None |
| M1 K `keel status` tells of any lasting loss | 183 |

Those with none held earlier: L2 amid calendars, K1 and P5 at `ae31062`, and L3, P3, O3 and E2 at `9b3654b`. W10 had only `routers_come_and_go`, at `ae31062`.
`reuse.py` (N20) ran at `2e87d76` with seed 30198: all 6,194 connections were answered.

G24 and G25 were tried once on the final code, by episodes that are not kept, since they lose flows on purpose and the judge rightly reports that. Ports were to rest for 20 s. The times run from a shard's last packet to its next.

| Fault | Shards closed | For |
|---|---|---|
| All five servers off for 12 s | 24 | 25.0 to 26.1 s |
| All five off for 28 s | 24 | 29.8 to 30.6 s |
| Two off for 28 s, with fencing | 2 | 21.8 s, with no operator |

### Not checked
- On the final code: `direct`, `zones`, `paths`, `strain`, `upkeep`, `calendars`, `thirds`, `late`, `defects` and the selftest. At no commit: `io`.
- N21; that an old connection's numbers are shut out (N20); sweeps from query ports, beyond pings; damaged disks of etcd; faults during an upgrade; peak load; real cards.
- No part of this check: 100,000 seeds, `make model`, `make break-rules`, `make fuzz`, `make stalls` and `make soak`.

### The runs
| Commit | Scenario | Seed | Episodes | Longest outage, ms | Stalls of the client | Breaches |
|---|---|---|---|---|---|---|
| `ae31062` | `memif` | 285347977 | 10 | 3,535 `even_split` | 22 | G8 177 |
| `ae31062` | `xdp` | 619620738 | 10 | 3,075 `fault_without_etcd` | 137 |  |
| `ae31062` | `outlast` | 1102463141 | 5 | 11,448 `all_cut_for_long` | 520 | B3 G22 15 |
| `ae31062` | `--wire memif takeover` | 862003689 | 12 | 241 `frozen_worker` | 60 |  |
| `ae31062` | `--wire memif overlap` | 1707063185 | 6 | 3,064 `fault_without_etcd` | 308 |  |
| `ae31062` | `memif --seconds 25`, real-time cards | 156995945 | 3 | 34 `cut_pair` | 557 |  |
| `ae31062` | `disks` | 1269906747 | 2 | 165 `old_disk` | 3 |  |
| `ae31062` | `households` | 1764110781 | 7 | 494 `stall_then_crash` | 468 |  |
| `ae31062` | `votes` | 231463207 | 1 | 10,605 `old_disk_votes` | 6 |  |
| `ae31062` | `--wire memif paths` | 1047874145 | 10 | 222 `slow_path_then_crash` | 519 |  |
| `ae31062` | `hairpins` | 1339497538 | 9 | 1,607 `all_cut` | 119 |  |
| `ae31062` | `upkeep` | 733680905 | 7 | 576 `forget_the_last_copy` | 767 | G5 43 |
| `ae31062` | `--wire memif io` | 151248778 |  |  |  | Not run: the node refuses I/O threads with `[wire.peers]`, as documented |
| `ae31062` | `halves` | 643606606 | 3 | 846 `zone_returns_without_etcd` | 402 |  |
| `ae31062` | `three` | 1299377743 | 7 | 1,701 `chaos` | 30 |  |
| `ae31062` | `--wire memif tight` | 622382377 | 8 | 1,118 `chaos` | 461 |  |
| `ae31062` | `memif --episodes nothing` | 1906794775 | 11 | 24 `nothing` | 20 | G8 151 |
| `ae31062` | `memif --episodes nothing`, real-time cards | 848874632 | 7 | 15 `nothing` | 271 |  |
| `ae31062` | `late` | 1261866940 | 3 | 86 `rejudge_amid_a_crash` | 190 |  |
| `ae31062` | `thirds` | 1551449411 | 4 | 2,053 `third_returns_without_etcd` | 0 |  |
| `ae31062` | `--wire memif strain` | 2024921694 | 9 | 3,033 `split_between_shards` | 383 |  |
| `ae31062` | `zones` | 616452552 | 2 | 44 `cut_pair` | 20 |  |
| `ae31062` | `direct` | 1983678328 | 11 | 3,053 `fault_without_etcd` | 29 |  |
| `ae31062` | `defects` | 912172518 | 12 | 5,014 `slow_everywhere` | 38 |  |
| `ae31062` | `calendars` | 1591990062 | 4 | 51 `failover_to_another_calendar` | 57 |  |
| `9b3654b` | `outlast` | 1816307075 | 5 | 11,515 `no_routers_for_long` | 1 |  |
| `9b3654b` | `upkeep` | 2010888005 | 7 | 92 `etcd_restored` | 490 |  |
| `2e87d76` | `memif` | 1811262878 | 6 | 56 `stall_wake_crash` | 505 |  |
| `2e87d76` | `outlast` | 1832784481 | 5 | 954 `all_paused_for_long` | 384 |  |
| `9b3654b` | `hairpins` | 111097386 | 9 | 1,248 `all_but_one_paused` | 510 |  |
| `ae6bd44` | `outlast --episodes all_cut_for_long,crash_without_etcd_for_long` | 1586684948 | 2 | 3,713 `all_cut_for_long` | 271 | B3 G22 15,642, B3 4, B4 14, G6 20, N19 12, L1 2,919 |
| `ae6bd44` | `households --episodes nothing --seconds 40` | 1427164242 | 4 | 0 `nothing` | 6 | N18 244 |
| `2e87d76` | `memif --episodes nothing --seconds 20` | 1212783836 | 15 | 37 `nothing` | 25 |  |
| `5ab6cd8` | `takeover` | 2010749581 | 11 | 109 `long_pause` | 5 |  |
| `5ab6cd8` | `outlast` | 1125773241 | 5 | 11,500 `crash_without_etcd_for_long` | 84 |  |
| `5ab6cd8` | `memif` | 282070853 | 7 | 184 `chaos` | 48 |  |
| `5ab6cd8` | `overlap` | 951826966 | 6 | 1,233 `all_cut` | 0 |  |
| `5ab6cd8` | `xdp` | 18522798 | 9 | 3,129 `fault_without_etcd` | 0 |  |
| `5ab6cd8` | `households` | 1557706534 | 7 | 227 `frozen_worker` | 16 |  |
| `5ab6cd8` | `votes` | 859983504 | 1 | 10,330 `old_disk_votes` | 9 |  |
| `5ab6cd8` | `disks` | 1340029017 | 2 | 166 `old_disk` | 0 |  |
| `5ab6cd8` | `halves` | 230690910 | 3 | 808 `zone_returns_without_etcd` | 1 |  |
| `5ab6cd8` | `hairpins` | 876412017 | 9 | 3,548 `even_split` | 4 |  |
| `5ab6cd8` | `three` | 1470006119 | 5 | 2,157 `chaos` | 157 |  |
| `5ab6cd8` | `tight` | 519080504 | 6 | 11,237 `kill` | 310 | B1 1, B3 8, U1 1, L1 2, L1 1, L2 2 |
| `5ab6cd8` | `--wire memif takeover` | 1026042599 | 11 | 269 `frozen_worker` | 8 |  |

An independent reading accepted the two fixes that this check made. The first can only make a shard wait longer. The second touches only records that were past their deadline and its grace while the shard still served.
