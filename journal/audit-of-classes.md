# The check of classes, growth, IPv6, DPDK and etcd's members

This check was independent. It began at `11e2583b`, and most of it ran on `6543f5ca`: ten labs, 60 episodes and 7.8 M packets, two labs at a time on a busy machine.
**No later commit was checked.** [The promises](audit-promises-of-0.2.0.md#added-in-020) have five new rows. [Earlier checks](audit-earlier.md) have a page of their own.

No client saw a mapping change, a port shared, a forbidden packet pass, or `keel who` name the wrong subscriber. Nine of the ten labs had no breach.
**The tenth, and one seed of the simulator, are not explained.** No failed run was repeated or left out.

## What was found
| Found by | What | Outcome |
|---|---|---|
| Starting a lab | With both `[ipv6]` and a log of blocks, a worker panicked at the start | Mended in `7db654ce`. The scenario `ipv6` has both, and held |
| `--wire dpdk outlast` | In `last_copy_paused_for_long`, 29 UDP and ICMP flows, in shard 0, were gone 1 to 2 s after an outage of 14 s. They should have had their whole 3 s again | **Open.** The flows had just the time that they had had left, so [a late batch seems to have set the clock back](bugs/late-batch-sets-the-clock-back.md) |
| The same lab | `keel who` still said `gap` after a minute, for a time 9 s after the shard's log began, and gave that beginning as the reason. It named the right subscriber, but only as possible | **Open.** No wrong answer, but no proof where there should be one |
| `--outages`, seed 3176362952387 | A flow lost its port "though its end kept trying" | The scenario asks too much. A trace, made outside this check, showed that the end sent only during outages, and never in 5.5 s of service, with a timeout of 5 s. The scenario is unchanged, so the seed still fails |
| `--outages`, seed 1702534888125 | The same report, of a TCP flow that was last written at 2 s | The same cause, by a trace made outside this check: the end sent nothing in 5.1 s of service. It fails on both commits, and passes on a build from before these features |
| `sizes`, first run | Two changes to `flows.max = 450000` were refused | The check was wrong: with shared ports a shard had 27,000 records, and would have had room for 23,000. The smallest size is now 700,000. No second reader has seen that change |

**This check missed** that a shrinking table hid flows from `keel flows` and `--rejudge`, which a review found. `sizes` lists its many silent flows only before and after all changes.

## Each promise, on `6543f5ca`
| Promise | Cases judged | Breaches |
|---|---|---|
| B1 a failed server's flows resume within 300 ms | 14 |  |
| B2 B5 no counter is behind the packets delivered, or ahead of those sent | 456,340 |  |
| B3 a live flow keeps its external address and port | 5,879,699 |  |
| B3 a live flow is in `keel flows`, with its mapping | 1,155,338 |  |
| B3 G22 a flow is still there after an outage that outlasts its timeout | 42,158 | 40 |
| B3 a live flow's packets pass when all is well | 428,055 |  |
| B3 B7 no forbidden or forged packet passes | 135,185 |  |
| B3 no real TCP connection breaks | 2,289 |  |
| B4 no two live flows share an external address and port | 23,678 |  |
| B6 nothing leaves a shard with one copy in reach | 22,811 |  |
| B6 each packet arrives unharmed, at the right end, and was sent | 9,797,520 |  |
| U1 no node panics or exits | 41 |  |
| U1 the cluster settles once all is mended | 60 |  |
| U2 a node with an old or empty disk catches up | 18,664 |  |
| G6 a port rests before another flow gets it | 23,678 |  |
| G5 an expired flow lets nothing in | 14,619 |  |
| G8 no packet arrives twice | 6,496,228 |  |
| G8 a flow's packets leave in order when all is well | 409,587 |  |
| G10 no packet is over a second late | 6,496,228 |  |
| N1 N2 one address for a subscriber, and one shared port for an endpoint | 306,827 |  |
| N17 a rule that names subscribers keeps strangers from them | None |  |
| N18 a subscriber within its quotas is served, however long it lives | 88 |  |
| N19 a stream that only the far end sends on goes on | 36 |  |
| L1 every block used is on two disks, with its subscriber | 331,855 |  |
| L1 events reach a disk within 10 s of a failure | 10 |  |
| L2 `keel who` names the subscriber that was seen | 416 | 1 |
| L2 amid calendars that step, `keel who` is right or says gap | None |  |
| L3 the collector gets every event of the disks, and no other | 79,012 |  |
| P1 a rule holds once `keel apply` has returned | 12,321 |  |
| P5 `keel apply` refuses a stale file | None |  |
| P3 a new subscriber gets an address of the pool that was applied | 90,492 |  |
| P6 a change of size or class is finished, or refused if the flows would not fit | 17 |  |
| P7 a new flow gets an address of its class's pool, and no excluded one | 48,832 |  |
| P8 a new port has its class's kind of mapping | 5,424 |  |
| E5 etcd's members follow the live servers | 7 |  |
| V1 an IPv6 flow survives, with its count, and keeps strangers out | 2,473 |  |
| P4 a flow stays ended once `keel flows kill` has returned | 71,966 |  |
| C1 `keel verify` finds no difference | 41 |  |
| C4 `keel flows` is right amid faults too | 1,018,844 |  |
| O3 `keel forget` says truly what it would give up | 3 |  |
| E2 an etcd that went back is warned of, and `keel restore-map` mends it | 2 |  |
| W1 W2 W3 O1 K other outages end in time | 10 |  |
| K1 M1 a partition stops only the lighter side's own shards, says so, and only while it lasts | None |  |
| M1 K `keel status` tells of any lasting loss | 90 |  |

On `11e2583b` an operator's changes were also made in turn, each with a kill: the log on, a class without translation, open filtering, the log off, a pinned prefix with a third copy, and the log on with a shrink.
All 192 flows kept their ports, and `keel who` was right or said `gap`. The trial's time ran out before it had judged the removal of a pool, or a new `nat.pool`.

## Not checked
- The selftest was not run. The five new checks have planted breaches, but only **changed** has been seen to fail.
- The scenarios that are not listed below, AF_XDP among them; `reuse.py`; functions other than the NAT; VLANs and bonds.
- IPv6 beyond UDP on VXLAN. Five members of etcd, its TLS, and a new etcd after a blackout.
- A stalled client leaves little calm time, so order and acceptance were judged thinly in some labs.

## The runs
| Commit | `audit/run` | Seed | Episodes | Breaches |
|---|---|---|---|---|
| `11e2583b` | `dpdk` | 2145620808 | 8 | |
| `11e2583b` | `memif` | 805249946 | 7 | |
| `11e2583b` | `classes` | 96330995 | 7 |  |
| `11e2583b` | `sizes` | 20910196 | 9 | **changed** 2 |
| `11e2583b` | `--wire dpdk classes` | 462113900 | 6 |  |
| `11e2583b` | `--wire memif sizes` | 494752268 | 12 |  |
| `6543f5ca` | `members` | 697062685 | 4 |  |
| `6543f5ca` | `ipv6` | 674511858 | 9 |  |
| `6543f5ca` | `votes` | 967103998 | 1 |  |
| `6543f5ca` | `disks` | 1491603282 | 2 |  |
| `6543f5ca` | `--wire memif takeover` | 1151030955 | 9 |  |
| `6543f5ca` | `--wire memif classes` | 1930435509 | 6 |  |
| `6543f5ca` | `upkeep` | 6421902 | 7 |  |
| `6543f5ca` | `--wire dpdk sizes` | 448079099 | 10 |  |
| `6543f5ca` | `--wire dpdk outlast` | 786157612 | 5 | **outlast** 40, **who** 1 |
| `6543f5ca` | `--wire memif overlap` | 709834505 | 7 |  |

| Commit | `keel-sim` | From seed | Seeds asked for | Failed |
|---|---|---|---|---|
| `11e2583b` | --classes | 3024806724000 | 300 |  |
| `11e2583b` | --growth | 1329689769000 | 300 |  |
| `11e2583b` | plain | 5228495357000 | 300 |  |
| `11e2583b` | --classes | 2063629369000 | 700 |  |
| `11e2583b` | --growth | 2962164201000 | 700 |  |
| `11e2583b` | --outages | 3176362952000 | 700 | One, where the batch stopped |
| `11e2583b` | --outages | 5119301714000 | 500 |  |
| `11e2583b` | --bad-path | 5219894413000 | 500 |  |
| `11e2583b` | --lasting-cuts | 2546064240000 | 500 |  |
| `6543f5ca` | --outages | 1702534887000 | 1500 | One, where the batch stopped |
| `6543f5ca` | --ipv6 | 3822328698000 | 1500 |  |
| `6543f5ca` | --growth | 2717268952000 | 1500 |  |
| `6543f5ca` | --classes | 1473597980000 | 1500 |  |
| `6543f5ca` | plain | 3625165908000 | 1500 |  |
| `6543f5ca` | --bad-path | 2949010851000 | 1500 |  |
| `6543f5ca` | --lasting-cuts | 5190222000000 | 1500 |  |
