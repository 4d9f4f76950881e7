# What Keel promises, as of `722cfc6`

Taken from the brief and the documents, and not from the source. **The list is frozen:** a document that is later narrowed does not change it.
"The brief" is the requirements to which Keel was built. What is said here of known defects and exceptions is also as of that commit: [the present ones](../docs/reference/known-issues.md#known-issues) differ.

In the last column, **bold** is a check of [the history checker](../audit/README.md), followed by the scenarios or episodes that aim at it (by default, all).
`lab::` is a file of `crates/keel-lab/tests/lab/`, `fn::` of `keel-functions/tests/middlebox/` and `state::` of `keel-state/tests/protocol/`.
"Sim" is `keel-sim`. A ▲ marks a row where a document excepts something that the brief does not: see [the end](#where-the-documents-are-narrower-than-the-brief).

## The brief, and the user
| | Promise | Checked by |
|---|---|---|
| B1 ▲ | When one server fails (kill, restart, pause, hang, isolation), its flows forward again within 300 ms | **takeover**: the episodes of group `server` |
| B2 ▲ | A packet is emitted only after every state change that it caused is on at least two live nodes | **counter**, **silence**; `cut_then_crash`. Sim, `state::commit` |
| B3 ▲ | After any single crash, pause or partition, every flow that has emitted a packet has the same mapping and verdict | **mapping**, **listed**, **accepted**, **forbidden**, **tcp** |
| B4 ▲ | No two live flows ever hold the same external address and port at the same time | **unique**; `tight` |
| B5 ▲ | Each flow's state changes in arrival order, and a new owner is never behind the last emitted packet | **counter**; **accepted** on TCP with an 8 kB window. The order inside an owner: sim only |
| B6 | In a failover, or with one reachable copy, packets may be delayed or dropped and new flows refused, but none is forwarded on wrong or unreplicated state | **silence** (group `closed`), **intact**, **mapping** |
| B7 | The firewall never lets in what it should have blocked, in or after a failure | **forbidden**, **expiry** |
| B8 | A paused node that comes back does not act as the owner that it was | **mapping**, **counter**, **unique**, **once**; the pauses and cuts |
| B9 | After a failover, a backup never hands out a port that is in use, however hot the pool | **unique**, **rest**; `tight`. `lab::workload_faults` |
| B10 | A dead node's 1.7 million flows are taken over while the load goes on | `make number`. Not at that size here |
| B11 | It serves 48 servers, 4 M subscribers, 80 M flows, 3 M connections/s and 60 M packets/s | `reports/48-*.json`, at an older commit. Not checked |
| U1 | "Killing, pausing, cutting off or restarting a node may cost time, but never a right answer" | Every check, commands included; **running**, **recovers** |
| U2 ▲ | "A node that comes back with an old or empty disk catches up before it votes or answers" | `disks`, `votes`: **rejoins**, and every other check. `lab::etcd_down`, `lab::etcd_gone_back` |

## README.md, docs/guarantees.md, ARCHITECTURE.md
| | Promise | Checked by |
|---|---|---|
| G1 | Output commit covers counters, what the packet read, Keel's own ICMP errors, and both shards of a hairpin | **counter**, **silence**; `hairpins`, `zones` |
| G2 | With `copies = 3` every backup has applied a change before its packet leaves, and flows survive the failure of any two nodes | `three`. `lab::three_copies` |
| G3 | TCP's windows survive with the flow | **accepted**, **forbidden**, **tcp**. `lab::forged_tcp` |
| G4 | Flows survive the loss of a zone, a drain, a join and SIGTERM | `zones`; `drain`, `sigterm`, `crash_amid_a_move` |
| G5 | A flow never expires early, and at most a second late, plus the time that a clock stood still or a batch was held up. After an outage of its own shard it has a whole timeout again | **listed**, **mapping**, **expiry** |
| G6 | A port rests for `nat.port_rest_s` before another flow gets it, unless the two ends are the same or `resting_limit` is passed | **rest**; `tight` |
| G7 | A shard that has lost every copy stays closed for `port_rest_s`, and the other shards' flows are untouched | `lab::lost_shards`. The selftest loses one |
| G8 ▲ | A flow's packets leave once and in order, unless routes, owners or paths change, or parking reorders them as described | **once**, **order** |
| G9 | A replaced owner emits nothing that it processed afterwards. No timer, full queue or setting releases a packet | **silence**, **counter**; `overload` |
| G10 | A packet that has waited `cluster.hold_ms` in any one queue is dropped (as a rule four waits, so under 1 s in all) | **fresh**. `lab::stale_input` |
| G11 ▲ | With N copies, flows are lost only when N holders lose their memory before a new copy is complete. With two, any stalls and cuts with one crash lose nothing, in any order | Group `overlap`. The model, `lab::kept_copies` |
| G12 | A shard that `keel status` counts as protected has two complete copies | `crash_once_protected` |
| G13 | While a copy or log that a shard needs is out of reach, the shard is closed; it opens by itself when that returns | **recovers**; `stall_then_crash` |
| G14 | Without etcd, forwarding goes on. A failed node's shards stall, and resume with their flows when it is back | **silence**, **recovers**; `fault_without_etcd`. `lab::etcd_down` |
| G15 | A node whose own state breaks a rule stops rather than emit a wrong packet, and that never happens | **running** |
| G16 | Three nodes go on forwarding after one fails; two forward; two copies are back within seconds | `io` (3 nodes), **recovers**. `keel-lab bench` times it |
| G17 | An overloaded node refuses new flows first, holds heavy subscribers to a share, and never drops the log | `overload` (safety only). `lab::overload`, `fn::overload` |
| G18 | A worker that shows no progress for 250 ms is replaced; one that is only slow is warned of | `frozen_worker`. `lab::slow_worker` |
| G19 | A map that goes backwards is never adopted, and a restarted node is a stranger | `disks`, `quick_restart`. `lab::etcd_gone_back` |
| G20 | A parked packet leaves whole and only by its owner's verdict | **intact**, **forbidden**; `hairpins`, `xdp`, `three`, `io`. `lab::parking` |
| G21 | The README's, performance.md's and scale.md's figures; `make demo`, `test`, `check`, `deb`, `count`, `stages`; bench.md | The `make` targets themselves, `lab::bench`, `lab::slices`. Not checked here |

## conformance.md, tcp-verdicts.md, limits.md, examples/keel.toml
| | Promise | Checked by |
|---|---|---|
| N1 | A subscriber's live flows all have one external address | **shared** |
| N2 | With endpoint-independent mapping an inside endpoint has one port, and no two share one | **shared**, **unique**; `hairpins`, `xdp`, `direct`, `zones` |
| N3 | Each of the three filterings admits just what it says | **forbidden**; the default, `direct`, `hairpins` |
| N4 | Hairpins pass from the external end, filtered like a stranger's packet, errors too | **intact**, **forbidden**; `hairpins`, `zones` |
| N5 | Fragments pass in any order; those of a forbidden datagram do not | **intact**, **forbidden**. In a flood: `fn::fragments` |
| N6 | ICMP errors about a flow are translated both ways with right checksums, and end nothing. Others are dropped. Pings pass | **intact**, **forbidden**, **listed** |
| N7 | Keel answers "time exceeded", "fragmentation needed" and a refusal; it splits what is too big, and clamps the MSS | **intact** (they quote what was sent). `lab::paths` |
| N8 | The timeouts are 300, 7440, 240 and 60 s. DNS has 10 s. A packet from either side restarts one, but for an answer to a query; a dropped packet or an error does not | `fn::timeouts`; **expiry** with shorter ones |
| N9 | Unsolicited packets get no answer. Mid-stream TCP, other protocols, IPv6 and sources outside `subscribers.prefixes` are dropped | **forbidden**, **intact**. `lab::scans` |
| N10 | Every valid TCP sequence passes. A segment outside the window changes nothing. The differences from Linux are just those listed | **tcp**, **forbidden**. `lab::conntrack` |
| N11 | The first rule that matches judges a flow's first packet; by default only the inside opens. `bypass` and `pass_protocols` do as they say | **forbidden**, **apply**. `lab::rules`, `lab::mappings` |
| N12 | No flow is ever evicted. A limit refuses only new flows, and counts each | **listed**; `tight`. `fn::limits` |
| N13 | `flow_limit`, `closed_limit`, `new_flows_per_s`, `block_limit` and the reserves hold, as tabled | `fn::limits`, `fn::fairness`, `lab::floods_of_flows` |
| N14 | Flows opened from outside keep to `inbound_share`, and use none of a subscriber's quota or rate | `fn::inbound` |
| N15 | Blocks and ports are drawn at random, from `first_port` up. Fragments from the pool get a random identification | `fn::blocks`. The last is not checked |
| N16 | The defaults are those shown in `examples/keel.toml`, and a node that disagrees on a fixed setting is refused | `fn::settings`, `keel`'s `tests/settings` |

## logging.md
| | Promise | Checked by |
|---|---|---|
| L1 | Every block that an emitted packet used is logged on two disks, through any one failure, within 10 s. It is its subscriber's until its last port has rested | **logged**, **prompt** |
| L2 | `held` and `nobody` are true, and the `holders` of a `gap` did hold the port. `keel who` can do without any one node | **who**, amid faults and after them; `disks`. **dated**; `calendars` |
| L3 | Events reach the collector too, and a repeat is the same in every field | **collected**; `upkeep`. `lab::block_log` |
| L4 | A full backlog refuses only new blocks, and `keel status` warns as soon as a disk or the collector fails | **told**; `hung_log_disk`. `lab::block_log` |
| L5 | Releases and hourly `held` events need no room. `keep_days` deletes nothing that a question could need. `--archive` answers alike | `fn::overdue`, `fn::block_log`, `lab::block_log` |

## changing.md, checking.md, operating.md, etcd-recovery.md
| | Promise | Checked by |
|---|---|---|
| P1 | `keel apply` returns when every running node has the change, and from then on no node goes by the old rules or by its own file | **apply**; `no_tcp`. `lab::apply` |
| P2 | A flow keeps its verdict and translation through an apply. `--rejudge` ends just the forbidden. A wrong file or a dry run changes nothing | **accepted**, **listed**. `lab::apply`, `fn::policy` |
| P3 | Addresses can be added, retired and put back, with no flow lost | **pool**, **mapping**; `upkeep`. `lab::apply`, `fn::retired` |
| P4 | `keel flows kill` succeeds only once the backups know, so no failover brings a flow back | **ended**. `lab::flow_listing` |
| C1 | `keel verify` gives no false alarm through traffic, moves and failures, and exits 0 only if all was compared and agrees | **verify**. `lab::checking` |
| C2 | A difference shows in the log, the status and the counters; draining the wrong backup loses no flow | `lab::checking` |
| C3 | `keel explain` gives the real verdict, and sends, logs, counts and reserves nothing | `lab::checking`, `fn::explain` |
| C4 | `keel flows` lists each live flow with its mapping and packets, or names the shards that it lacks | **listed**, **counter**, **amid** |
| O1 | Adding, restarting by SIGTERM, draining and removing a node lose no flow, and keep two complete copies throughout | **outage**; `drain`, `sigterm`, `crash_amid_a_move`. `lab::upkeep` |
| O2 | A drained node is listed by no shard, and stays drained across restarts. After SIGTERM a node exits early in just three cases | `lab::upkeep` |
| O3 | `keel forget` says what it would give up, and changes nothing if that has grown | **forget**; `upkeep`. `lab::kept_copies`, `lab::lost_shards` |
| O4 | `keel check-config` names whatever would stop a node or break it | `keel`'s `tests/check_config.rs`; `routes_leave_out_subscribers` |
| O5 | A shard's copies go to different zones, and `keel status` warns if not, or if one more failure would not fit in memory | `zones`. `lab::upkeep` |
| E1 | A member of etcd that lost its disk can be replaced, and Keel needs nothing done | `disks`. `lab::etcd_down` |
| E2 | After etcd is restored or wiped, nodes refuse it and warn. `keel restore-map` loses no flow or policy, and is safe to repeat | **restored**, **mapping**, **apply**; `upkeep`. `lab::etcd_gone_back` |
| E3 | An unreadable key or policy is named and left out, and no node falls back on its own file | `lab::etcd_damaged` |

## network.md, timers.md, wires.md, steering.md
| | Promise | Checked by |
|---|---|---|
| W1 | A dead path or a small MTU between nodes is worked round in 300 ms, and a loss of 20% in 2 s; with a detour there is no failover | **outage**: `cut_pair`, `cut_one_way`, `dead_worker_path`, `small_mtu`; `paths`. `lab::bad_paths` |
| W2 | A node that hears no other leaves the routes at once, and a group with no shard after about 0.6 s. The zone with etcd's majority takes everything | **outage** (0.3 s): `zone_cut_off`. `lab::partitions` |
| W3 | A node that has had no router on one side for 300 ms hands over all its shards at once. If all have none, nothing moves | **outage** (0.3 s): `lost_routers`. `lab::partitions` |
| W4 | Even loss on all paths causes no failover. An untested path is given no copy. A mended path is used again within half a minute | `loss_everywhere` (safety only). Sim, `lab::bad_paths` |
| W5 | A crash, pause or cut is acted on after one failure timeout (25 to 150 ms), and an outage does not slow the next failover | **takeover**. `keel-sim --detection`, `lab::pauses` |
| W6 | Nodes with different timers work together. `keel status` warns of timers that pass 300 ms | Sim, unit tests |
| W7 | Every promise holds on both wires, and with either steering. Without BIRD or `keel steer`, ECMP takes over | `xdp`, `direct`. `lab::xdp`, `lab::direct_steering` |
| W8 | With AF_XDP the host keeps its own traffic, and the program goes with the process | `lab::xdp` |

## monitoring.md, runbook.md, deploy.md, known-defects.md
| | Promise | Checked by |
|---|---|---|
| M1 ▲ | A shard that forwards nothing is counted as stalled, with its cause, within 0.8 s and with no need of etcd | **told**, and the table of outages. `lab::stalls` |
| M2 | Each bad path, overloaded or slow worker, and drop in the kernel is warned of | **told**. `lab::bad_paths`, `lab::kernel_drops` |
| M3 | `/healthz`, `/readyz`, the metrics, the alerts, `keel top` and `keel events` say what is tabled, and name no subscriber over HTTP | `lab::monitoring` |
| M4 | The steps of deploy.md lead from bare servers to traffic, on both wires | `lab::deploy_guide` |
| K1 ▲ | Keel should carry traffic, or else say why not, when: a router's link loses large packets or a share; a path is slow or flaps; a node stalls after loss; all paths lose 2%; all acknowledgements are late; a partition leaves shards on both sides; etcd is full; a log's disk hangs; `routes` omit subscribers | **told**, **outage**; `defects`. Each is a known defect |
| K2 | With open filtering, one outsider cannot keep all others from subscribers that it did not flood | `inbound_denied`. A known defect |
| K3 | None of the known defects breaks one of the six promises | Every check, in `defects` |

## SECURITY.md
| | Promise | Checked by |
|---|---|---|
| S1 | Messages and commands between nodes cannot be read, changed or replayed, and get no answer without the key | `lab::untrusted_senders`, `lab::security` |
| S2 | Frames are taken only from routers. With `routers.nft`, no subscriber or outsider reaches a tunnel, BFD or etcd | `lab::untrusted_senders`, `lab::tunnel_attacks` |
| S3 | No flow opens to or from an address of a node, a router or etcd, whatever the rules say | `lab::tunnel_attacks`, `fn::infrastructure` |
| S4 | A flood at a node's own addresses or at its command port does not end BFD or heartbeats | `lab::floods` |
| S5 | A subscriber or an outsider can only use up its own limits and load the nodes: no packet crashes a node | `fn::hostile`, `fuzz/`; **running** |
| S6 | Keys are never logged or stored in etcd. Rotating the key loses no flow, and ends the old one. etcd's TLS believes only the given authority | `keel`'s `tests/secrets.rs`, `lab::security` |
| S7 | A node or command that does not speak the cluster's format says so and exits | `lab::upgrade` |

## Added in 0.2.0
| | Promise | Checked by |
|---|---|---|
| G22 | No flow expires in an outage of its shard, and afterwards each has its whole timeout again, on whichever node. One that is in its last 0.3 s when the fault strikes may | **outlast**, **mapping**, **tcp**, **stream**; `outlast` |
| G23 | A second zone that returns while etcd is down holds its copies again at once | **mapping**, **listed**; `halves` |
| G24 | Fencing gives up only servers that are off. A silent one is waited for | **outlast**; `last_copy_paused_for_long`. The opening of a lost shard is not checked here |
| G25 | Ports rest for `nat.port_rest_s` in all after a blackout, and time that was provably spent down counts | Not checked here |
| N17 | An inbound rule matches the subscriber's own address too | **inbound**; `hairpins` |
| N18 | A subscriber that stays within its quotas is served for good: DNS queries leave them after `timeouts.dns_s`, and connections at their FINs or RST | **quota**; `households` |
| N19 | A stream that only the far end sends on goes on, unless it comes from one of `timeouts.query_ports` | **stream**; `households`, `outlast`. That answers to pings prolong nothing: **expiry** |
| N20 | A port that is used again at once carries its new connection, and the old one's numbers no longer pass from outside | `reuse.py`. The second half is not checked here |
| N21 | Fragments from the pool get no repeated identification, and keep a congestion mark. An access router's ICMP errors pass | Not checked here |
| P5 | `keel apply` refuses a file that is not based on the policy in force | **stale**, **apply**; `late` |
| E4 | etcd comes back with no operator after a cut link, or an old, empty or damaged disk | **rejoins**, **recovers**; `disks`, `votes`. No episode damages a disk |
| W9 | Every promise holds on memif and DPDK too | `memif` and `dpdk`, and `--wire` with each |
| W10 | A node that loses its routers while it is out of the routes forwards by way of its peers | **outage**; `routers_come_and_go`, which does not always meet that moment |
| P6 | Tables, the backlog and the copies grow and shrink by `keel apply` through any failure, with no flow lost. A table that would be too small is refused | **changed**, **listed**, **mapping**; `sizes` |
| P7 | After a change of class or pool, open flows keep their ports, and new ones use the new pool and no excluded address. The log covers all pools | **class**, **mapping**, **unique**, **who**; `classes` |
| P8 | A port keeps its kind of mapping, and new ports have the new kind | **kind**, **unique**; `classes`. Changes of filtering are not checked here |
| E5 | A spare replaces a member of etcd that is out, and gives way when that returns. Former members make no majority | **members**, **unique**; `members` |
| V1 | IPv6 flows have the same guarantees, and nothing opens one from outside | **ipv6**; `ipv6`. Only UDP |
| V2 | A NAT64 flow has the guarantees and the log of any translated flow. `keel who` names its subscriber's prefix | **nat64**, **prefix**, **tcp**, **unique**, **shared**, **logged**; `nat64`. Not ICMP, hairpins or a CLAT |
| O7 | Shards leave a hot worker by planned moves, which lose no flow, whatever fails meanwhile | Every check; `heat`. That they go to the right place and come to rest is not checked here |
| G26 | An overloaded worker lets in new flows at a rate, and live flows keep their state | `admission` (safety only) |
| P9 | A change with `--confirm-within` holds for that time, and is then undone through any failure. It stays if `keel policy confirm` succeeded. No flow ends either way | **trial**, **apply**, **listed**; `trials` |
| L6 | `keel who` answers alike by address, subscriber, stretch and file. Read-only keys change nothing, and the audit log names who asked | Not checked here |
| L7 | With `log_flows`, every flow that emitted a packet is sent to the collector, through any one failure, and no other class's is. Flows take at most half of the backlog | `fn::flow_log`, `lab::collectors` |
| O6 | `keel upgrade migrate` keeps all that formats 13 and 14 stored. An upgrade from the last release loses no flow, and any node can go back until `keel upgrade finish` | `lab::migration`, `make test-upgrade` |

## Where the documents are narrower than the brief
| Row | The brief says | A document excepts |
|---|---|---|
| B1 | 300 ms when a server fails | The six promises leave it out. A hung worker is noticed only after 250 ms (timers.md). A failover needs a majority of etcd and room in it, and takes over a second on a slow disk (deploy.md). A server that loses its routers is given 300 ms before anything moves (wires.md), and a zone that is cut off 0.6 s (network.md). A zone that died took up to 728 ms (scale.md). A stall just after mended loss lasts as long as the stall, and a partition can stop most flows until it is mended (known-defects.md) |
| B2 | Stored on two **live** nodes | "The second node may die just after acknowledging"; that cannot be helped. ARP and BFD do not wait |
| B3 | Any single crash, pause or partition | A flow expires early if a boot clock jumps forward. With zones, a failover just after a start may put both copies in one zone |
| B4 | No two live flows, **ever** | Only within a protocol; only between inside endpoints with a shared mapping; not the flows of a shard that lost its state, whose ports are given out after `port_rest_s`; not after nodes start on a wiped etcd (etcd-recovery.md) |
| B5, G8 | Arrival order | Arrival at the owner's worker, and not at the cluster. Packets may overtake each other while routes or owners change, and with parking "rarely" even when nothing does |
| U1, G11 | A fault may cost time, but never an answer | Two crashes can lose a shard that a third node still has, even if one of the two had died before it was named |
| U2 | An old or empty disk catches up first | The promises assume "that etcd does not forget what it committed". A member with no disk must be replaced by hand, and an old disk of one member is not mentioned |
| M1, K1 | The design adds "no silent outage" | A shard that loses only some packets or refuses new flows is not counted, and most known defects have no warning |
