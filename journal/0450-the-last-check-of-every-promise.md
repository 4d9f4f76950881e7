# The last check of every promise

An independent check, written from the manual and the brief. It used the labs and the packet builders of `audit/`, with a client and a judge of its own. Those are not in the repository. The rows are those of [the list](../audit/promises.md), which this check brought up to date.
That list names tests by their titles and scenarios: they were not each read or run. [The list of 0.2.0](audit-promises-of-0.2.0.md) is the one that earlier audits cite.

## What was found

Each was shown twice or more on the real programs, with a control.

| | Find | Shown on | Control | State |
|---|---|---|---|---|
| 1 | After an outage of a second or more, a late RADIUS Stop, or the next account's late Start, ended no flow, though the flows had been silent since 3 s before it: 8 of 8 stayed open. The outage itself makes the BNG's message late | `aeabb11f` | As late, with no outage: 0 of 8 | Fixed by `3f3f6004` |
| 1a | If `timeouts.udp_s` was raised from 300 to 600, a late Stop ended all 8 flows of the *next* customer. This was run once, since the fix of the first had already met it | `aeabb11f` | The same timeout: none | Fixed by `3f3f6004` |
| 2 | With BGP, after the routers' links had failed for 0.5 to 10 s, nothing passed for up to 27 s more, and `keel status` counted no stalled shard and gave no warning. The node kept a session that the router had closed. With a timeout of 6 s and a VRF's static routes, 148 flows were not heard from again | `aeabb11f`, with BIRD and FRR | Static routes: 0.1 s. A fault longer than the hold time: 1.1 s | Fixed by `e78752dc`. Traffic returns in 0.4 to 2.6 s with BIRD, and 2 s with FRR, in which the status is still silent |
| 3 | For a quarter of a second after any `keel apply`, a blackholed address was given to new subscribers, whose flows were then ended: 10 to 21 of 1,500 | `aeabb11f` | No change, or a kill: none | Fixed by `b2313660` |
| 4 | A change that touches no timeout, and a node's restart, both between a customer's leaving and its late Stop, left that node's flows open: 5 and 6 of 16. A change of timeouts left all | The fix of the first | Either alone: none | Fixed by `2d37ed7d` |

## The record

One client plays both ends of UDP, TCP, pings and tunnels. They go through NAT44, two VRFs with the same addresses, DS-Lite, NAT64, IPv6, a layout, 1:1 NAT, a range of forwards, leases of PCP and NAT-PMP, and hairpins.
Flows send from one end or both, or idle for less or more than their timeout of 6 s, and strangers try them. Ports are few, so they are soon used again. All at the same time:

- customers follow one another at addresses of each kind, with RADIUS messages lost and repeated;
- a portal adds and removes forwards at two servers of the API;
- Linux's TCP, ftplib and curl run in each kind of home, against vsftpd and tftpd-hpa, with rejected and killed connections;
- collectors of syslog, IPFIX and NetFlow take the logs, and snmpd and snmptrapd watch the cluster.

The faults are kills, also of etcd's leader, SIGKILL, long and short pauses, isolation, cuts, lost routers, a frozen worker, drains and restarts; a cut or a pause with a kill; and, for longer than the timeout, no etcd with a kill, no routers, and one node left.

### On `aeabb11f`

| Lab | Packets | Flows | Faults | Breaches |
|---|---|---|---|---|
| VXLAN, BGP with BIRD, two workers | 337,000 | 6,423 | 26 | Finds 1 and 2 |
| Six nodes in three zones, shared mappings, parking, 100,000 silent flows. Zones die, pause and are cut off | 178,000 | 4,347 | 22 | None |
| Three copies on five nodes, 100,000 silent flows. Two nodes fail at once | 117,000 | 3,195 | 18 | Find 1 |
| Floods and blackholes with BIRD, through kills and a pause | 170,000 | 4,623 | 6 | None |
| AF_XDP with VRFs in VLANs, shared mappings | 220,000 | 4,690 | 26 | Find 1 |
| memif with lanes and three workers, no VRFs | 200,000 | 4,322 | 26 | Find 1 |
| DPDK with lanes, no VRFs | 125,000 | 3,494 | 17 | None |
| A rolling upgrade from `dbe260c5`, with one node going back, a kill as it is finished, and then the new features. No RADIUS, API or SNMP | 107,000 | 2,802 | 13 | None |
| memif on starved CPUs, three runs | 581,000 | 12,396 | 99 | Find 1 |
| The three timed labs | 1,166,000 | 2,098 | 40 | None |

A fault of several nodes counts once for each. The packets are the client's own, without the floods and Linux's.

### On the way

These were builds of the `quick` profile, from the branches of the fixes.

| With the fix of | Lab | Packets | Flows | Faults | Breaches |
|---|---|---|---|---|---|
| Find 1 | AF_XDP | 218,000 | 4,857 | 26 | Find 4 |
| Find 1 | memif on one CPU | 111,000 | 3,480 | 33 | None |
| Finds 1 to 3 | BGP with BIRD | 172,000 | 2,850 | 17 | None |
| Finds 1 to 3 | BGP with FRR, no VRFs | 164,000 | 2,793 | 16 | None |

### On `e8724a54`

The same nine labs, with the starved one once, and three timed ones: 2,212,000 packets, 38,647 flows and 218 faults. The upgrade now also had all routers fail while the releases were mixed, and no count of packets might be ahead either.
The one breach was a flow that find 4 left open.

### On `c7b95c09`, after the last fix

**No breach.** The scripts of all the finds were run again too, and none shows. No takeover was timed on this commit.

| Lab | Packets | Flows | Faults |
|---|---|---|---|
| VXLAN with BGP | 221,000 | 4,509 | 26 |
| Three zones | 150,000 | 3,660 | 22 |
| Three copies | 105,000 | 2,887 | 18 |
| Floods | 161,000 | 4,389 | 6 |
| AF_XDP | 231,000 | 5,029 | 26 |
| memif | 212,000 | 4,553 | 26 |
| DPDK | 161,000 | 4,367 | 17 |
| The rolling upgrade | 153,000 | 3,446 | 17 |
| memif on starved CPUs | 292,000 | 6,620 | 33 |

## Takeover times

These ran on ten CPUs that nothing else used, on `aeabb11f`. 50 flows of five kinds send each way every 30 ms, so a figure is up to 30 ms too long. It is the worst flow's, in each run of the fault.

| Fault | VXLAN, 4 nodes | AF_XDP, 4 nodes | VXLAN, 6 nodes in 3 zones |
|---|---|---|---|
| Kill | 33, 100 ms | 77 | 34, 35, 65 |
| Kill of etcd's leader | 98, 99 | 66 | |
| SIGKILL | 34, 34 | 34 | |
| Pause | 34, 66 | 66 | |
| Isolation | 34, 34 | 34 | |
| Cut from the peers | 34, 64 | 34 | |
| Lost routers | 98, 99 | 33 | |
| Frozen worker | 226, 227 | 229 | |
| Small MTU | Void: most probes were small | 98, 163 | |
| A zone dies | | | 64, 66, 66 |
| A zone is cut off | | | 163, 164, 174 |

On `e8724a54` each fault ran once more, while the machine's other CPUs were busy:

| Fault | VXLAN, 4 nodes | memif, 4 nodes | VXLAN, three copies on 5 nodes |
|---|---|---|---|
| Kill | 107 ms | 70 | 75 |
| Kill of etcd's leader | 133 | 99 | 138 |
| SIGKILL | 74 | 73 | 172 |
| Pause | 72 | 69 | 40 |
| Isolation | 69 | 74 | 106 |
| Cut from the peers | 74 | 67 | 57 |
| Lost routers | 136 | 35 | 102 |
| Frozen worker | 235 | 228 | 231 |
| Small MTU | 218 | 139 | 189 |

The load was light, about 3,500 packets a second, and the tables small.

## The flows that starved runs lost

[The check before](independent-check-of-lanes-and-features.md) lost five flows on starved CPUs with memif, which its client's first stall did not explain. Here the whole lab and the client shared one or two CPUs, with memif and that check's timeout of 8 s.
The client, the cards, everything, or a random half of all processes were stopped for 0.1 to 12 s, among kills, pauses and cuts. The judge takes each lost flow's own packets, and asks about the very gap in which it was lost.

In six runs with 198 faults, 579 of 28,401 flows were remapped or not heard from again. **For every one, the client had sent it nothing for a whole timeout**, so it had expired as promised. No flow with a long timeout was lost, and no connection of Linux's TCP, which ran in the last four.

Two things make such losses look unexplained, and this judge was misled by both at first:

- Three flows outlived the first long gap, since a fault had given them time, and expired in a later one. That is how the five were described.
- An expired flow's port went, after its hold-down, to a lease or another flow of the same subscriber. The old server's retries then arrived, so the flow seemed alive, and was "remapped" later.

So no real loss was found. That the five were of the first kind is likely, and cannot be proved, since their record is gone. The sightings in [0206](0206-the-suspected-losses.md) had TCP's own backoff, which only the last three runs left uncapped.

## Each promise

The results are those of all the records. On `c7b95c09` every row of the long records held; the times, V8, the epoch of D9 and the status in W14 were checked only on earlier commits.

| Rows | How they were judged | Result |
|---|---|---|
| B1, B4, G1, G10 | After each episode every live flow is listed, with at least the packets that arrived. Cuts are followed by kills | Held |
| B2, G2, G3, G12, G17, V1, R10, A13, U1, E1 | A flow keeps its external endpoint, its server is heard again, and it is not logged as opening twice. Silent flows and Linux's connections stay | Held, but for find 2 |
| B3, B7, G5, G6, R11 | No port has two holders within a timeout and a hold-down | Held, but for the flows that find 2 ended |
| B5, G9 | Nothing passes with one node left | Held |
| B6, G15, W1, W3, W6 | The times above | Held |
| G4 | A server is shut out 1.3 s after the timeout, between faults | Held |
| G8, G11 | Each packet arrives once and intact, in order between faults, and within a second unless a node was paused | Held |
| G16, M10 | No node exits, the cluster settles, and `keel verify` finds no difference | Held |
| N1, N5, V2, V9, R1 | Strangers, and the same ends from another VRF, get nothing through. Only the default filtering | Held |
| N20, N21 | Linux's connections are refused or reset as tabled in every kind of home, and never otherwise | Held |
| V8 | A flow follows the AFTR's new address through a kill. Not NAT64's prefix | Held |
| R7, R9, D1, D4 | Ports are those of the range, the formula and the pair. A removed forward opens nothing | Held |
| D7 | Every file of FTP and TFTP is whole, in VRFs and DS-Lite too | Held |
| D9, D10 | A lease keeps its port and can be called, and not once it is deleted. Its epoch goes on through a kill, and back when its shard is lost | Held |
| C1, C2, C3 | No customer loses a flow, inherits one, or is named for another's. Not the two disks | Finds 1, 1a and 4 |
| C5, C6, C7 | The address is named, announced by every node, unused, and withdrawn. Fixed addresses are spared | Find 3 |
| C9, A2 | An edit that was answered is in force | Held |
| C11 | SNMP agrees with the status, and each failover sends a trap | Held |
| W10, W17 | The same checks with each driver | Held |
| W14, W15, M1 | Traffic returns with the routers, or the status says why not | Find 2 |
| L1, L6, L16, L18 | Every block reaches all three collectors, and every flow the first. The collectors themselves never failed | Held |
| L7, R2, D2 | `keel who` names the subscriber that was seen | Held |

**This record did not check** B8, G7, G13, G14, N2 to N4, N6 to N19, N22, V3 to V7, V10, R3 to R6, R8, D3, D5, D6, D8, C4, C8, C10, W2, W4, W5 (but for zones), W7 to W9, W11 to W13, W16, L2 to L5, L8 to L15, L17, A1, A3 to A12, A14 to A17, E2 to E12, U2 to U8, M2 to M9, M11, M12, or any row of S or F.

**No check at all** was found for U6, the 100 ms of W11, etcd 3.6 in E1, VRFs on DPDK, or anything on physical cards, routers or BMCs. Outside this record, none has the AFTR's change of address, or real hosts for resets and gateways in VRFs and DS-Lite.

## The check's own mistakes

- Linux gave up its SYNs in outages of ten seconds, since their backoff was capped and their number was not raised.
- A dormant flow that wakes is logged again, as the manual says. The judge took that for a second opening.
- Idle flows on a blackholed address were expected to stay listed.
- Three leases could not be called, since their subscriber had a busy range of forwards, and so over half its ports' worth of inbound flows. That is the manual's limit, and a run by itself confirmed it.
- One caller happened on the port that a rule rejects, and one on port 53, where only the subscriber prolongs a flow.

## Changes to tests and judges

Each change since `aeabb11f` that took a line from a test or a judge was read.

| Commit | Change | As strict? |
|---|---|---|
| `226f1c9e` | A port in a block across two ranges is expected to be its range's, and no longer nobody's | Yes. It follows the changed answer, and has more cases |
| `e27a485d` | The audit's lab settles when each router has a route by every node | Yes. It names the nodes, where it counted them |
| `40bd5db4` | A gap of the audit's own client is no outage | Stricter |
| `5a168a67` | `a_walk_that_another_report_has_overtaken_ends_nothing` gave way to a test of the new steps, and `together` lost its excuses for moved subscribers | `together` is stricter. A subscriber's messages now take turns, which a new test shows, so the old race is gone. On the real programs, 96 changes of customer, amid moves and kills and with some Stops racing their Starts, had no breach |
| `3f3f6004` | Two excuses left the judge of `together` | Stricter |
| `825ce77f`, `588b6643`, `ae569bc3` | Tests of surges also run with long rings, with the same limits | Yes |
| `73cda656`, `7ac7e2ab` | Tests follow a changed interface, and the stand-in for `systemctl` skips an optional file as systemd does | Yes |
| `e5268d0e` | The simulator's aged counts of packets begin short of 2³⁷, and no longer 2⁴⁷ | Yes, for a count that now has 38 bits. It is the product that is narrower |
| `f5c75aff` | After a partition without beacons, `run-kinds` allows a remote endpoint one more timeout, and demands it | Looser one way and stricter the other, both just as the second promise says. It also covers a one-way partition without beacons, which `untouched` so no longer judges |
| `2d37ed7d` | The expected failure for find 4 became a test of 16 pairs of changes, each with a restart. A test of stored policies sets `former_timeouts` aside, and checks it by itself | Stricter |
