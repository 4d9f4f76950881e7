# Results at `722cfc6`

The unmodified release programs, on a busy machine. **52 labs, 436 episodes and 65 million packets**: 2.4 M flows, 2.1 M fragments, 902,000 ICMP errors and 447,000 hairpins.
56 of the episodes were storms, each of several faults in a row. `votes` is counted apart. The default set ran twice, in 12.7 and 13.3 minutes; the other runs had three CPUs and other `--episodes`.
The harness grew meanwhile, so the earlier runs lack some checks. The rows are those of [promises.md](audit-promises-of-0.2.0.md); any that is not here was not checked.

## Broken
Those that are still open have tests in `../open-bugs/cases/`, and those that are mended a file in `../journal/bugs/`.

| Promise | What was seen | Again with |
|---|---|---|
| U2, and so B2 to B5, G11, L1 | A server comes back with an old disk, beside a node that had been cut off. Its member of etcd votes, and that side serves from stale tables: 1,001 mappings changed, 37 ports were held twice, 95 counters were behind, and 16 TCP connections broke. The cluster did not mend | `run votes`, 2 of 2 (1825018013, whose figures these are, and 2009992734); `audit-old-disk-votes.py`, 3 of 3 |
| U2 | With an old or an empty disk alone, the member exits for good, and `keel status` has no warning: 6 of 6. The next kill then stalls half the flows. The block log is not filled again: the blocks of 9,791 flows stayed on one disk | `run disks`; `audit-disk-never-catches-up.py`, 2 of 2 |
| P1 | `keel apply` says that a rule is in force while a serving node, whose TCP is lost, lacks it. 26 forbidden flows opened | `run takeover --episodes no_tcp` (26894763); `log-apply-skips-owner.py` |
| L1 (10 s) | After repeated faults, events reached no disk for up to 13.4 s after the last one, and in another lab for 27 s after their blocks were used. Where the run waited, all came | `run io --episodes storm` (1804334272); `audit-log-events-late.py`, 2 of 2 |
| K1: a router's link loses large packets | Those flows stop for the whole 5 s, with no warning: 3 of 3 | `router_link_loses_large`; `router_mtu` |
| K1: it loses a tenth | 4 to 6% of all packets are lost with no warning: 3 of 4 | `router_link_loses_some` |
| K1: a slow path | Gone round for 4 to 8 s, and then its shards stall until it is mended: 3 of 3. Status says so | `slow_path`; `slow_path` |
| K1: a busy path flaps | 1 to 2% lost with no warning: 2 of 2 with load | `flapping_path`; `flapping_path` |
| K1: both sides keep shards | Flows stop until the partition ends: 4 of 4, and in all 6 even splits and 2 of 7 uneven ones. Status says so | `split_with_etcd_on_both_sides` |
| K1, B1: etcd is full | No warning, in the one run that asked. The next crash stalls its shards until etcd is mended: 4 of 4 | `etcd_full`; `etcd_full` |
| K1, L4: a log's disk hangs | 6 to 15% of new flows are refused with no warning: 2 of 2 with many new subscribers | `hung_log_disk`; `hung_disk` |
| K1, O4: `routes` omit subscribers | That node's shards deliver nothing to them: 3 of 3, twice with no warning at all | `routes_leave_out_subscribers`; `no_route` |
| B1, where a document excepts it | A server that loses its routers costs 407 to 516 ms (4 of 4), and a zone that is cut off 714 ms. The checker holds these to the documents' limits | `lost_routers`, `zone_cut_off` |

`stall_after_loss` and `loss_everywhere` did not show their defects in 3 tries each. The miscount of stalled shards is not judged. In one lab 9% of new flows were still refused,
with no warning, just after a slow path was mended; that lab's `log.backlog` is small, which is the likely cause.

## Held
| Promise | Check | Cases |
|---|---|---|
| B1, W5, G18 | One server fails. The longest outages were 292 ms for a frozen worker, 289 for a mute node with the timeout at its ceiling, and otherwise 206 | 108 |
| B2, B5, G1, G2 | Counters between delivered and sent | 3,753,968 |
| B3, B8, G4, G11, G12 | Packets with their flow's mapping | 52,705,119 |
| B3, G5, N12 | Live flows listed, silent ones too | 9,853,968 |
| B3, G3 | Packets of live flows passed when all was well; real TCP connections | 5,740,541; 15,681 |
| B7, N3 to N6, N9, N10 | Forbidden and forged packets | 2,705,868 |
| B4, B9, G6 | Reuses of a port, never too soon | 707,462 |
| B6, G9, G14 | Packets sent while one copy was in reach | 713,631 |
| B6, G20, G8, G10 | Packets unharmed, once, and within a second | 56,196,539 |
| G8 | Packets in order when all was well. 15,834 were overtaken amid faults | 6,059,943 |
| G5 | Packets for expired flows | 56,069 |
| U1, G13, G15 | Logs with no panic; episodes after which the cluster settled | 220; 436 |
| N1, N2 | Flows with their subscriber's address and their endpoint's port | 2,425,264 |
| L1, L2 | Flows whose block is on two disks, but for the five late ones above; answers of `keel who` | 2,122,249; 2,453 |
| P1, P4 | Openings against a new rule, but for the above; packets for flows that had been ended | 67,624; 239,657 |
| C1, C4 | Runs of `keel verify`; rows and counters of `keel flows` amid faults | 538; 13,217,004 |
| W1, O1 | Dead paths and small MTUs, at most 210 ms; drains and stops, at most 27 ms | 16; 7 |

## The checker's own mistakes
These showed as breaches in early runs. Each was mended in the client or the harness, and has not shown since.

- Fragments under 68 bytes, which Keel cuts anew (102 packets).
- With open filtering, strangers used the same two ends twice, so errors and counters met another stranger's flow (12 and 14). That cause was inferred, and not traced.
- The flood's tags came back in Keel's refusals, and were taken for recorded packets (one lab).
- A frozen thread that was killed held up `keel-lab kill` for a minute, and 21 TCP connections gave up.
- A status between two faults was blamed for the loss around it (about 30 statuses).

## It can fail
`run --selftest` plants a breach for each of the 28 checks, and all are noticed. With both holders killed it counted 25 changed mappings, 752 missing flows and 7 broken connections.
Five of `variants/broken/` were also built, without the invariants. Two were missed by a first, short choice of episodes, and one of those led to `crash_while_copying`.

| Planted bug | Caught by |
|---|---|
| `rule-01-hold` | silence 239, counter 35 |
| `tcp-window-not-replicated` | accepted 197, forbidden 23, tcp 11 |
| `hairpin-skips-the-gate`, `parking-verdict-before-commit` | silence 370; 3,230 |
| `rule-12-table` | listed 174,887, mapping 71 |

## Seeds
| Scenario | The default set | Other runs |
|---|---|---|
| `takeover` | 1143641433, 145399648 | 26894763, 775651802 |
| `overlap` | 1724453916, 455289715 | 19148188, 1945707331, 770176970, 1689012295 |
| `hairpins` | 1057777969, 873559899 | 398264958, 509068483, 420251834 |
| `tight` | 20343479, 493328934 | 1501425174, 1454342880, 546274532 |
| `xdp` | 1639654251, 1627271522 | 311593265, 998434065, 1730257370 |
| `direct` | 2109668451, 620576756 | 1487470703, 1450438719 |
| `three` | 1258546769, 1709831838 | 347988518, 1810106010, 1238883737 |
| `zones` | 1103902839, 685371879 | 18436663, 884114222 |
| `io` | 1289641939, 1791979244 | 1311405585, 1756152757, 1545936042, 2025521620, 1804334272, 1188301193, 1874811745 |
| `disks` | 1996173370, 1280785476 | 814845911 (not in the totals) |
| `defects` | 610633146, 1531796741 | 617705938; 347117111 (not in the totals) |
