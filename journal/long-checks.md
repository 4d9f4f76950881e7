# The long checks, after the last fixes

They ran side by side on one machine with 32 CPUs, mostly at a load of 60 to 130. So they show breaches, and say little about times.
After `e6f6ffe`, the node changed only in the leave to enlist a copy, the count of overtaken datagrams (both by `3a39c68`), and a takeover under a damaged entry (`008f06b`).

| Check | Commit | Result |
|---|---|---|
| Fresh seeds | `c6c4500` | 51,375 held |
| | `a2b73d9` | Of 35,575, two failed. Both were older bugs, and are mended: [a copy that was not enlisted](bugs/state-enlistment-forgotten-after-a-stand-in.md), and [overtaken datagrams](bugs/sim-overtaken-datagrams-count-as-loss.md) |
| | `e6f6ffe` | 3,500 held |
| | `3a39c68` | Of 107,500, [one failed](bugs/sim-drain-stuck-after-a-restore.md), which is open. They were 38,500 plain, 40,000 with `--lasting-cuts`, 13,750 with `--bad-path` and 12,500 with `--copies 3`, and with `--bad-path` 2,500 on 12 nodes and 250 on 24. **That is short of the 200,000 that were wanted** |
| `make model` | `23a55f8` | No violation in the eight whole searches, or the six that are cut short |
| `make break-rules` | `e6f6ffe` | 160 of 161 caught. The other has [a new test](bugs/daemon-hung-worker-leaves-no-margin.md), which catches it |
| `make fuzz` | `0461297` | Eight targets found nothing in ten minutes. `map` found [a panic](bugs/kept-copy-beside-a-later-run.md), and `tcp` [a fault of its judge](bugs/fuzz-tcp-judge-forbids-a-refusal.md). Both are mended, and at `2ee72ff` those two found nothing in ten more |
| `make soak` | `e6f6ffe` | No breach in 30 minutes, and memory was flat. It missed the limits on p99 (15 ms), loss (0.01%), refusals, outage (823 ms) and the time to protect again, and had one failover with no fault. Each split stopped some shards while it lasted, [as is known](bugs/cluster-shards-wholly-on-the-side-that-leaves.md) |
| `make stalls`, 4 nodes | `e6f6ffe` | No breach in five runs. Three were void, since the generator was late, and two missed limits |
| `make stalls`, 6 nodes | `3a39c68` | No breach in five runs. Two were void. **Three had [probes dropped](bugs/bench-probes-dropped.md), which fails `make stalls`** |
| 48 nodes, as in [the run that lost flows](bugs/48-nodes-lost-flows.md) | `3a39c68` | No breach and no unjudged flow among 21 million. The longest loss was 63 ms. Packets were up to 401 ms late after a node resumed. The run was void, since the generator was 1.3 ms late |
| The runs of `make number` | `cf1a58f`, `722cfc6` | [Neither has a number at pace 1](performance-of-0.1.0.md#what-the-fixes-cost), and only the new code drops probes. At pace 0.6 the fixes cost 5% |
| `make demo`, `make test` | `0461297` | Passed in a fresh clone, on a machine that already had the packages |
| [The first cases](first-cases.md#once-more-at-cf1a58f) | `cf1a58f` | One of 77 was present, once |
| [The promises](audit-earlier.md) | `3a39c68`, `1de9fb8` | Three whole checks on the first, and one on the second, in which a lab was left without etcd |

Earlier runs are not in the table. A soak at `c6c4500`, and four runs of `make stalls` there and at `e6f6ffe`, were starved of CPU by other work and void. None had a breach, and two had probes dropped. Others were stopped unfinished for that reason.
At `c6c4500`, `make model` and `make fuzz` found nothing.

## Since 0.2.0

These had an hour, at idle priority and a load of 50 to 170. **All fall far short of what was wanted.**

| Check | Commit | Result |
|---|---|---|
| Fresh seeds, spread over all 12 modes, with some on 3 copies and on 12 or 40 nodes | `f689b7e3` | 6,098 held, from 7100000600. So did 2,999 from 7200000000, with a draft of stricter judges |
| `together` | `f689b7e3` | Seeds 100000..101600 held |
| `make break-rules`, unoptimised | `f689b7e3` | All 39 that name a test of `keel-functions`, `keel-cluster` or `keel-roster` were caught, and the first 6 of `keel-state`. The next, `overload-refuses-live-flows`, no longer compiled, which stops the script. It is mended |
| | `5814a260` | It and the other 33 of `keel-state` were caught. **The other 178 of the 257 were neither run nor compiled** |
| `make fuzz`, 45 to 100 s a target | `f689b7e3` | `heartbeats` found [a panic](bugs/fuzz-entry-with-a-size-that-no-copy-has.md), which is open. The other 12 found nothing |
| `make model` | | **Not run** |
| Fresh seeds, with the same spread | `f586ae2a` | 11,970 held, from 2701090000. **One [failed](bugs/sim-flow-expires-while-routers-come-and-go.md)**, and the rest of its batch of 30 is not counted |
| `make test-upgrade`, `keel-lab demo`, and `audit/run nat64` with its timeout of 20 s | `f586ae2a` | Passed |
| An independent record of clients, with its own checker, through splits, lost routers and pauses with three copies. One run each, on a busy machine | `f586ae2a` | **All three runs had breaches**, which follow. None lost a mapping |

The simulator then ran the NAT only in format 14, so none of those seeds met a dormant flow's mark.

Those breaches have not been traced, and the checker has had false alarms:
- After an outage, 18 packets that should have opened flows were refused. The one that was read was of a tunnel that a neighbour held.
- Three packets of live flows vanished, at one instant.
- One SYN-ACK was dropped three times, after the closed connection on its ports had timed out. That may be [what is left of a known bug](bugs/record-syn-passes-but-its-answer-is-dropped.md).
- One stranger whose packet had run out of hops got an ICMP error.

### With format 15 in the simulator

These ran on commits between `ebd51fb3` and `c8a1444d`, at a load of 30 to 80, and none after the last fixes.

| Check | Result |
|---|---|
| Fresh seeds, over all modes | 3,800 held, and 2,000 with `--nat64`. A stricter judge had found [a repeat of identifications](bugs/sim-identifications-repeat-after-an-undone-batch.md), which is open, and which it now excuses |
| `make break-rules` | 177 were run, and all were caught. Two had to be mended first. Seven that need a lab were not run, nor the 79 above again |
| An independent record of clients, at `ebd51fb3` | Twelve scenarios of `audit/run` held. The six of `audit/run-kinds` lost no mapping. With the scripts that followed, it found three bugs in outages, of which one is mended only in part. In `late`, seven flows let their far ends in 3.5 s late, probably by that one. AF_XDP and DPDK were not run |

### The last of these

They ran at a load of 50 to 240.

| Check | Commit | Result |
|---|---|---|
| Fresh seeds, over all modes | `7359f443` | 59,997 held, from 2701094000000. Three failed: two by bugs that are now mended, and one by [the simulator's own](bugs/sim-bulk-flows-get-a-grace.md) |
| | `ee46f706` | 52,440 held and none failed, from 2701095000000 and 2701095100000. No later commit changes what the simulator runs |
| `make fuzz`, 300 s a target | `7359f443` | Nothing, but the targets shared few CPUs, and the slowest ran 8,700 inputs |
| `make model` | `7359f443` | **Not finished.** Three searches of etcd's members passed. `longer_histories_stay_one` was stopped after 90 minutes at idle priority, so no later one ran |
| `make test-upgrade` | `9573ec92` | 13 of 14. The upgrade under load from 0.2.0 lost no flow, but **one outage took 370 ms**, with compilers on its CPUs |
| `keel who` on logs that the real programs of `cd59793f`, `ae6bd44` and `722cfc6` wrote | `7359f443` | No wrong answer. One needless `gap` was found, and is mended |
| An independent record of clients | `7359f443` | Four bugs, of which [one is open](bugs/record-outages-in-turn-expire-live-flows.md). The selftest of `audit/run` failed at `both_holders_die`, whose two pauses came 90 ms apart. One NAT64 run lost 266 flows while its client was starved, and none on a repeat |

### With the rebuilt packet path

About 30,000 fresh seeds ran at `99f03f1a`, from 2701100000000, over all modes and at idle priority. Seven failed.

| Seeds | Cause |
|---|---|
| Five | A hairpin's fragment was dropped. Three were traced to [repeated identifications](bugs/an-earlier-owner-repeats-identifications.md), and the other two look the same |
| One | [Handovers shortened an outage](bugs/handovers-shorten-an-outage.md) |
| One | [A port's rest was cut short](bugs/a-long-jump-hides-the-one-before.md) |

Each fix has a test that failed without it. Lanes had shifted those seeds by then, so replaying them proves nothing.

[The last of these checks](0440-the-last-untimed-checks.md) came after that.

## Earlier soaks

`workloads/soak.toml` at `cbc75fb`, on 6 nodes at scale 0.01, in an 8-core virtual machine: four runs of 30 minutes with
119 faults each, and four of 25 minutes. None had a breach or a false failover, and the longest outage was 200 ms. All
missed the limit on p99, with 1.3 to 5.0 ms, and one missed those on loss and refusals, losing 0.004%.

A node's memory was flat: 32 to 35 MB on average in every five minutes, and never over 48. The faults restart nodes, and
the longest that one ran was 25 minutes. etcd's was not: each member grew steadily from 56 to 125 MB, since it keeps every write until a snapshot.
Two more runs at `c34d5ba` compared its default with the setting that the lab and [the guide](../docs/start/deploy.md) now have. Neither had a breach, and both missed p99.

| etcd's `snapshot-count` | Memory of all nodes and members in each quarter, MB | Longest outage, apart from splits | |
|---|---|---|---|
| 100,000 | 418, 484, 542, 619 | 97 ms | One false failover, whose cause was not recorded. It delayed no flow by over 6 ms |
| **1,000** | 411, 451, 448, 441 | 234 ms | Void: the generator was 1.4 ms late |
