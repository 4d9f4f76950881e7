# The check of the fast path and the log's short changes

This was an independent check of `2cb14061`. It had 15 labs, 71 episodes and 8.8 M packets, all on fresh seeds. **No later commit was checked.**

No client saw a mapping change, a port shared, a counter behind, a takeover of over 300 ms, or `keel who` name the wrong subscriber.
**In one seed of the simulator an owner panicked, and in one lab a flow let a packet in after its timeout.** 11,600 other seeds held. No failed run was left out.

Each lab had four shared CPUs, where it needs six. So there was little calm time in which to judge order, acceptance and expiry.

## What this check found
| Found by | What | Outcome |
|---|---|---|
| `keel-sim --classes --seeds 1247663733057..1247663733058` | An owner panicked over a packet: "a transaction is larger than a batch" | **Open.** The seed repeats it. The simulator picks messages as short as 680 bytes by an estimate of its own, and not by `safe_message_bytes`. A node's MTU is at least 1,200, which a test holds to that bound. So the fault is probably the simulator's, but the transaction's size was not measured |
| `--wire dpdk takeover`: **expiry** 1 | A UDP flow let in a packet from its own far end 4.2 s after its timeout of 12 s | **Open.** A kill, and a stall with a crash, came while it was idle. Keel counted at least two `shard_outages` in the run, and one gives its flows their whole timeout again. That would explain it, but the judge found no gap of over 150 ms in those episodes, beyond the client's own stalls. Not proved |

## What is promised, and how it was checked
The list is from the brief and the manual. [The promises](audit-promises-of-0.2.0.md) has the rows' full words.

| Promise | How | Found |
|---|---|---|
| Output commit (B2) | Each flow's count against the packets that arrived, after kills, pauses, cuts, and stalls or splits with a crash, on memif, DPDK, VXLAN and AF_XDP. The simulator | Held |
| Survival, and only lost memory loses flows (B3, G11, G22) | Mappings, listings, forbidden packets and real TCP, through the same faults and outages that outlast timeouts | Held |
| Uniqueness (B4, G6) | The ports that were seen outside, also in a pool that is nearly exhausted | Held |
| Order (B5, G8) | Counts and arrivals. Within an owner, only the simulator | Held |
| Fail closed (B6) | Silence of shards with one copy in reach | Held |
| Takeover in 300 ms (B1) | Gaps in 96 flows that send every 20 ms, less the client's own stalls | Held |
| A node that dies as BFD comes up leaves the routes as quickly as any other | 6 episodes on memif and DPDK, with BIRD | Held: at most 114 ms, where the check before had 3 s |
| An old or empty disk catches up first (U2) | `disks` on memif | Held |
| An overloaded node keeps live flows' state (G26) | `admission` on memif and VXLAN. Rates and loss were not judged | Held, and the cluster settled each time |
| Every block is logged, and `keel who` is right (L1 to L3) | Disks, a collector and answers, against the packets that were seen | Held |
| IPv6 and NAT64 have the same guarantees (V1, V2) | `nat64` on memif. The simulator | Held |
| So have realms and DS-Lite | Only the simulator | Held |
| GRE crosses the NAT | One packet and its answer, with Linux as a control, and no fault | Held |
| A flow expires on time (G5) | Packets to flows that are past their timeout | **One passed** |
| No node's state breaks a rule (G15) | The nodes' logs. The simulator | **One panic**, in the simulator |

| Check | Cases judged | Breaches |
|---|---|---|
| B1 a failed server's flows resume within 300 ms | 25 |  |
| B2 B5 no counter is behind the packets delivered, or ahead of those sent | 551,802 |  |
| B3 a live flow keeps its external address and port | 6,249,997 |  |
| B3 a live flow is in `keel flows`, with its mapping | 949,885 |  |
| B3 G22 a flow is still there after an outage that outlasts its timeout | 58,547 |  |
| B3 a live flow's packets pass when all is well | 704,949 |  |
| B3 B7 no forbidden or forged packet passes | 164,387 |  |
| B3 no real TCP connection breaks | 2,464 |  |
| B4 no two live flows share an external address and port | 44,984 |  |
| B6 nothing leaves a shard with one copy in reach | 65,417 |  |
| B6 each packet arrives unharmed, at the right end, and was sent | 10,429,236 |  |
| U1 no node panics or exits | 60 |  |
| U1 the cluster settles once all is mended | 71 |  |
| U2 a node with an old or empty disk catches up | 13,319 |  |
| G6 a port rests before another flow gets it | 44,984 |  |
| G5 an expired flow lets nothing in | 8,722 | 1 |
| G8 no packet arrives twice | 6,900,001 |  |
| G8 a flow's packets leave in order when all is well | 682,344 |  |
| G10 no packet is over a second late | 6,900,001 |  |
| N1 N2 one address for a subscriber, and one shared port for an endpoint | 320,622 |  |
| N18 a subscriber within its quotas is served, however long it lives | 102 |  |
| N19 a stream that only the far end sends on goes on | 52 |  |
| L1 every block used is on two disks, with its subscriber | 324,045 |  |
| L1 events reach a disk within 10 s of a failure | 15 |  |
| L2 `keel who` names the subscriber that was seen | 520 |  |
| L3 the collector gets every event of the disks, and no other | 29,974 |  |
| P1 a rule holds once `keel apply` has returned | 8,391 |  |
| V1 an IPv6 flow survives, with its count, and keeps strangers out | 1,199 |  |
| V2 a NAT64 flow survives, with its port, count and payloads, and keeps strangers out | 893 |  |
| V2 L2 `keel who` names the prefix that had a NAT64 port | 60 |  |
| P4 a flow stays ended once `keel flows kill` has returned | 88,389 |  |
| C1 `keel verify` finds no difference | 46 |  |
| C4 `keel flows` is right amid faults too | 814,596 |  |
| W1 W2 W3 O1 K other outages end in time | 10 |  |
| M1 K `keel status` tells of any lasting loss | 103 |  |

## What this check left out
- **Static forwards, ESP and 6in4, and any tunnel through a fault.** `keel-sim` has no option for them, and `audit/run` sends none.
- The log of flows. Realms and DS-Lite in a lab, or with `--classes`, which the simulator refuses.
- Three copies, moves by load, changes of size or class, and upgrades, but for the simulator's. The scenarios that are not listed below.
- FRR, every figure of speed or scale, `reuse.py` and the selftest.
- These checks had no case: **inbound**, **dated**, **stale**, **pool**, **changed**, **class**, **kind**, **members**, **trial**, **forget**, **restored**, **sides**.

## This check's runs
| `audit/run` | Seed | Episodes | Breaches |
|---|---|---|---|
| `memif --episodes kill,long_pause,cut,stall_then_crash,split_then_crash,all_cut --seconds 0` | 1338672265 | 6 |  |
| `dpdk --episodes kill,long_pause,cut,stall_then_crash,split_then_crash,all_cut --seconds 0` | 313767493 | 6 |  |
| `takeover --episodes kill,long_pause,cut,stall_then_crash,split_then_crash,all_cut --seconds 0` | 924722788 | 6 |  |
| `--wire memif takeover --episodes dies_as_bfd_comes_up --seconds 35` | 56573417 | 4 |  |
| `--wire memif admission --seconds 25` | 1709407048 | 3 |  |
| `tight --episodes kill,cut,stall_then_crash,split_then_crash --seconds 25` | 374555558 | 5 |  |
| `--wire memif upkeep --episodes collector --seconds 0` | 467441144 | 2 |  |
| `admission --seconds 25` | 150470 | 3 |  |
| `--wire dpdk takeover --episodes dies_as_bfd_comes_up,kill,stall_then_crash,frozen_worker --seconds 35` | 1239886769 | 5 | **expiry** 1 |
| `--wire memif nat64 --episodes kill,cut,stall_then_crash,crash_while_copying --seconds 0` | 1096388221 | 4 |  |
| `--wire memif disks` | 358260580 | 2 |  |
| `--wire dpdk outlast` | 792687911 | 6 |  |
| `xdp --episodes kill,cut,stall_then_crash,split_then_crash --seconds 0` | 1580893416 | 4 |  |
| `--wire memif overlap --episodes overlap --seconds 30` | 1520932898 | 6 |  |
| `--wire memif takeover --seconds 35` | 1236024025 | 9 |  |

These batches of 100 seeds held. That from 1247663733000, with `--classes`, ended at the panic.

| `keel-sim` | First seed of each batch |
|---|---|
| plain | 1156392026000, 1330701168000, 619732207000, 495119212000, 224444300000, 3062171272000, 20447640000, 531201663000, 2306592250000 |
| --realms | 3350647005000, 888567364000, 3050211117000, 2354116829000, 3161911941000, 580597582000, 4217926941000, 1776696658000, 2366456792000 |
| --ds-lite | 610418098000, 2771785362000, 2329917661000, 209621137000, 1891826561000, 489768530000, 341428924000, 1533522497000, 3457582889000 |
| --outages | 3596986433000, 3056542432000, 3196655222000, 4144284635000, 1114921277000, 1012271760000, 169902238000, 3231035085000, 11209275000 |
| --nat64 | 473578562000, 3170019977000, 2556071560000, 1823777941000, 4094686519000, 3742620988000, 130536468000, 1328504569000, 1354289590000 |
| --upgrade | 3333801506000, 2921078486000, 1218478299000, 1667825094000, 2790311770000, 906500309000, 3529510642000, 3399337480000, 2099503136000 |
| --heat | 1342489608000, 3291586998000, 3670617111000, 1554243693000, 1821619313000, 362873951000, 2912824405000, 1984304429000, 23041349000 |
| --growth | 3738078999000, 896524967000, 2831599741000, 616017546000, 62544290000, 3217679913000, 597376016000, 1469705035000, 1766617901000 |
| --ipv6 | 40142760000, 335655372000, 628541920000, 1669740666000, 3857293902000, 779474300000, 2069292330000, 236151906000, 2762268510000 |
| --copies 3 | 1668527566000, 3612717636000, 3504721559000, 3236937153000, 936741107000, 245787603000, 3153647131000, 2664851286000, 2837446397000 |
| --bad-path | 373691481000, 576165913000, 4058974964000, 189264725000, 1840106172000, 4215681072000, 624433707000, 3272376048000, 828795324000 |
| --lasting-cuts | 2386140202000, 1944520115000, 4291305522000, 1968128926000, 1417375228000, 3133080572000, 937204525000, 3649091836000, 943221469000 |
| --classes | 1706450742000, 3152058560000, 1900668463000, 1424648473000, 3444768786000, 1245745153000, 2431445006000, 193963059000 |

# The check of NAT64, moves by load, admission and changes on trial

This check was independent. It had 14 labs, 53 episodes and 8.8 M packets, and 8,350 fresh seeds of the simulator. Three labs ran on the code of `ec92ddf8`, and eleven on `8f40e55c`.
**No later commit was checked.** [The promises](audit-promises-of-0.2.0.md#added-in-020) have five new rows. [The check before](audit-of-classes.md) and [earlier ones](audit-earlier.md) have pages of their own.

No client saw a mapping change, a port shared, a counter behind, a forbidden packet pass, or `keel who` name the wrong subscriber. No seed failed.
**The promise of a takeover in 300 ms was broken.** Ten labs had no breach. No failed run was repeated or left out.

Each lab had four shared CPUs, where it needs six, and the host stole some of their time. So outages are long, and there was little calm time in which to judge order and acceptance.

## What was found
| Found by | What | Outcome |
|---|---|---|
| `--wire dpdk outlast`: **told** 2 | A node was killed just as its BFD came up, and both routers kept it for 3.0 s. About half of every shard's new flows were lost, and `keel status` had no warning | **Open.** A router comes up on the node's Init, which offers 1 s with the usual multiplier. `--wire memif takeover --episodes dies_as_bfd_comes_up` reproduces it |
| The same lab: **stream** 30 | Two streams that were first heard at that moment were never heard again | Probably the same cause: their timeout was 3 s, and no node can see that loss. Not proved |
| The same lab: **outage** 161 | Gaps outside any episode | All began 30 to 60 ms before all nodes were paused. The judge allows a packet 30 ms |
| `--wire memif nat64`: **nat64** 1 | One of 2,092 flows was gone | The new check was wrong. Both packets that were sent within its timeout were lost in the starved lab, and its block was released after 22.5 s, for a timeout of 20 s and a rest of 2 s. These flows now have a timeout of an hour, so any that ends is a breach. No second reader has seen that change |
| `--wire memif admission`: **recovers** 1 | The cluster had not settled a minute after the flood, and had twelve more failovers | Workers took up to 316 ms over a round, so lack of CPU is the likely cause. Not proved. No flow was lost |

### The late batch
[That bug](bugs/late-batch-sets-the-clock-back.md) did not come again, on its own seed or in the new episode `batches_wait_out_a_pause`, which stops the backup 8 ms before the owner dies.
It was played eight times on three wires. In five the timing was close enough to be judged, with 20 shards. The three labs' logs of blocks show at most 111 ms of skew, after pauses of 4.5 and 14 s.
The episode was not tried on a build that has the bug.

### Stalled TCP streams on rings
Lab tests of IPv6 and NAT64 on rings had seen a stream stall for 52 s, and once ten flows that were not reached. A trial sent 144 streams through memif and DPDK, a third each of IPv4, IPv6 and NAT64.
None was stuck after nine kills, pauses and cuts. After all nodes had been starved for 25 s, streams of every family stood still for 40 s or more, and Keel had counted no drop by a verdict.
Each that was examined waited for its own timer: backed off six times, or with a timeout of 27.6 s. One of IPv4 was still silent after 72 s, when its trial ended, and was not examined.
So TCP's own timers would explain those stalls. The ten flows were not reproduced; that count includes a connection that is still waiting to send again.

### The simulator's changed talker
The change to `--outages` was read. It excuses no flow, and an end breaks its silence only after 4.5 s of service, of a timeout of 5 s. So only an expiry in that last half second can newly escape it.

## Each promise
| Promise | Cases judged | Breaches |
|---|---|---|
| B1 a failed server's flows resume within 300 ms | 10 |  |
| B2 B5 no counter is behind the packets delivered, or ahead of those sent | 384,569 |  |
| B3 a live flow keeps its external address and port | 5,969,010 |  |
| B3 a live flow is in `keel flows`, with its mapping | 980,137 |  |
| B3 G22 a flow is still there after an outage that outlasts its timeout | 27,393 |  |
| B3 a live flow's packets pass when all is well | 9,040 |  |
| B3 B7 no forbidden or forged packet passes | 85,156 |  |
| B3 no real TCP connection breaks | 3,399 |  |
| B4 no two live flows share an external address and port | 13,755 |  |
| B6 nothing leaves a shard with one copy in reach | 16,985 |  |
| B6 each packet arrives unharmed, at the right end, and was sent | 10,284,974 |  |
| U1 no node panics or exits | 56 |  |
| U1 the cluster settles once all is mended | 53 | 1 |
| U2 a node with an old or empty disk catches up | None |  |
| G6 a port rests before another flow gets it | 13,755 |  |
| G5 an expired flow lets nothing in | 8,844 |  |
| G8 no packet arrives twice | 6,813,475 |  |
| G8 a flow's packets leave in order when all is well | 16,209 |  |
| G10 no packet is over a second late | 6,813,475 |  |
| N1 N2 one address for a subscriber, and one shared port for an endpoint | 429,968 |  |
| N17 a rule that names subscribers keeps strangers from them | None |  |
| N18 a subscriber within its quotas is served, however long it lives | 289 |  |
| N19 a stream that only the far end sends on goes on | 140 | 30 |
| L1 every block used is on two disks, with its subscriber | 464,389 |  |
| L1 events reach a disk within 10 s of a failure | 14 |  |
| L2 `keel who` names the subscriber that was seen | 486 |  |
| L2 amid calendars that step, `keel who` is right or says gap | None |  |
| L3 the collector gets every event of the disks, and no other | None |  |
| P1 a rule holds once `keel apply` has returned | 10,054 |  |
| P5 `keel apply` refuses a stale file | None |  |
| P3 a new subscriber gets an address of the pool that was applied | None |  |
| P6 a change of size or class is finished, or refused if the flows would not fit | None |  |
| P7 a new flow gets an address of its class's pool, and no excluded one | None |  |
| P8 a new port has its class's kind of mapping | None |  |
| E5 etcd's members follow the live servers | None |  |
| V1 an IPv6 flow survives, with its count, and keeps strangers out | 6,208 |  |
| V2 a NAT64 flow survives, with its port, count and payloads, and keeps strangers out | 3,962 | 1 |
| V2 L2 `keel who` names the prefix that had a NAT64 port | 180 |  |
| P9 a change on trial is undone, unless `keel policy confirm` succeeded | 7 |  |
| P4 a flow stays ended once `keel flows kill` has returned | 50,539 |  |
| C1 `keel verify` finds no difference | 38 |  |
| C4 `keel flows` is right amid faults too | 839,824 |  |
| O3 `keel forget` says truly what it would give up | None |  |
| E2 an etcd that went back is warned of, and `keel restore-map` mends it | None |  |
| W1 W2 W3 O1 K other outages end in time | 164 | 162 |
| K1 M1 a partition stops only the lighter side's own shards, says so, and only while it lasts | None |  |
| M1 K `keel status` tells of any lasting loss | 217 | 5 |

## Not checked
- **Moves by load on rings.** No shard moved in `--wire memif heat`, where the nodes thought their paths bad. On VXLAN 17 moves were ordered, at least 4 of them within a node, and one episode of seven had none.
- **Rationing on rings.** Only on VXLAN did `admission` refuse flows. Its rates were not judged.
- NAT64's ICMP, hairpins and CLAT. Upgrades, but for the simulator's. Copies of over 200,000 flows.
- The scenarios that are not listed below, AF_XDP and old disks among them; `reuse.py`; the new commands of a help desk.
- The whole selftest. Only the three new checks were given their planted breaches, and noticed all seven.

## The runs
| Commit | `audit/run` | Seed | Episodes | Breaches |
|---|---|---|---|---|
| `ec92ddf8` | `--wire dpdk outlast` | 786157612 | 6 | **outage** 161, **told** 2, **stream** 30 |
| `ec92ddf8` | `--wire memif nat64 --episodes kill,long_pause,cut,stall_then_crash,split_then_crash,all_cut,chaos --seconds 0` | 953700148 | 7 | **nat64** 1 |
| `ec92ddf8` | `heat --seconds 0` | 837524070 | 4 |  |
| `8f40e55c` | `trials --seconds 35` | 78435062 | 3 |  |
| `8f40e55c` | `--wire memif outlast --episodes batches_wait_out_a_pause --seconds 50` | 1283150121 | 4 |  |
| `8f40e55c` | `nat64 --episodes kill,long_pause,cut,stall_then_crash,split_then_crash --seconds 0` | 1906625609 | 5 |  |
| `8f40e55c` | `--wire memif admission --seconds 25` | 1533590898 | 2 | **recovers** 1 |
| `8f40e55c` | `--wire memif takeover --episodes dies_as_bfd_comes_up --seconds 0` | 1140009051 | 1 | **outage** 1, **told** 3 |
| `8f40e55c` | `--wire memif heat --seconds 60` | 1651457859 | 3 |  |
| `8f40e55c` | `--wire memif nat64 --episodes kill,long_pause,cut,crash_while_copying,frozen_worker --seconds 0` | 213343319 | 5 |  |
| `8f40e55c` | `outlast --episodes batches_wait_out_a_pause --seconds 55` | 1821202978 | 3 |  |
| `8f40e55c` | `trials --episodes change_undoes_itself_amid_faults --seconds 45` | 1372046093 | 4 |  |
| `8f40e55c` | `admission --seconds 25` | 1149618346 | 3 |  |
| `8f40e55c` | `heat --episodes crash_amid_moves_by_load,stall_and_crash_amid_moves_by_load,frozen_worker_amid_moves_by_load --seconds 40 --set node.worker_capacity=4500` | 1337352461 | 3 |  |

The first seed is that of the earlier breach, though the new episode changes its draws. All others are fresh.

| Commit | `keel-sim` | Seeds in a batch | First seed of each batch |
|---|---|---|---|
| `ec92ddf8` | --heat | 100 | 1743355998000, 1672883090000, 1083277000000, 931060087000, 2428457665000 |
| `ec92ddf8` | --outages | 150 | 2222055206000, 2493393490000, 3096673693000, 4184168800000 |
| `ec92ddf8` | --nat64 | 100 | 393748389000, 2551871611000, 3032277127000, 4024277054000 |
| `ec92ddf8` | --upgrade | 100 | 4120720127000, 1373090204000, 29949382000, 1012358019000 |
| `ec92ddf8` | plain | 100 | 1564026250000, 3514951829000, 2792718923000, 1193315923000 |
| `ec92ddf8` | --growth | 75 | 2792686669000, 271366746000, 1521704242000, 3079489576000 |
| `ec92ddf8` | --classes | 75 | 912967752000, 4184771467000, 2686507397000, 2997043639000 |
| `ec92ddf8` | --ipv6 | 50 | 980645683000, 1095487409000, 2864209518000, 1106691917000 |
| `ec92ddf8` | --bad-path | 50 | 3547404778000, 2068068587000, 1375501589000, 4286014096000 |
| `ec92ddf8` | --lasting-cuts | 50 | 1352845032000, 4196669812000, 1463324913000, 1406050594000 |
| `8f40e55c` | --heat | 100 | 3388814384000, 4137535390000, 3104109425000, 794532243000, 4044183570000 |
| `8f40e55c` | --outages | 150 | 3174863869000, 1138269324000, 2243578279000, 2910534129000, 672385231000 |
| `8f40e55c` | --nat64 | 100 | 19555878000, 4128402421000, 3436760401000, 3660541621000, 829034936000 |
| `8f40e55c` | --upgrade | 100 | 2313795981000, 1829386614000, 2243434700000, 3097854419000, 2561942358000 |
| `8f40e55c` | plain | 100 | 4163172000, 2775686954000, 2472961777000, 2717268671000, 2487979149000 |
| `8f40e55c` | --heat --nat64 | 100 | 2714224260000, 3531365227000, 1954882107000, 939227231000, 2134215328000 |
| `8f40e55c` | --growth | 75 | 2651172931000, 2331060753000, 1115037139000, 3354889729000, 871820460000 |
| `8f40e55c` | --classes | 75 | 3215689077000, 820505661000, 25876211000, 3790925766000, 831514529000 |
| `8f40e55c` | --ipv6 | 50 | 2684901502000, 3091817658000, 2309350779000, 1801936142000, 922887062000 |
| `8f40e55c` | --bad-path | 50 | 1196670759000, 2585375570000, 1976650432000, 546184957000 |
| `8f40e55c` | --lasting-cuts | 50 | 3934349956000, 1442998059000, 2485758825000, 1851515859000 |
| `8f40e55c` | --heat --copies 3 | 50 | 1333801420000, 1082256316000, 2357742497000, 3817812508000 |

## After expiry by credit

Two independent tests ran on the real programs of that change, on VXLAN and on crowded CPUs.

**The record of clients.** A recorder of its own sent 329,000 packets on 15,000 flows of NAT44, NAT64 and IPv6, through 69 episodes with a rolling upgrade. No flow that kept sending was cut, no far end got in late, and no port rested too briefly. Two idle flows that were shut out in the upgrade could not be timed, and twelve repeats showed none. It found three ways in which a sleeper woke by a policy that had been replaced.

`audit/run-kinds shared`, seed 1422752767, judged 728,000 packets, and failed four checks.

| Check | Count | What it was |
|---|---|---|
| Opened once | 162 | The judge's fault, and mended: a flow is logged again as it wakes |
| An idle far end got in | 26 | Hairpins, after all outside routers were lost. Open |
| | 5 | A new owner widens a fault. One of the shards had only moved, so that cause is inferred |
| | 67 | After a one-way partition. Not examined |
| One holder; packets pass | 14; 2 | Tunnels that gave way to a neighbour's, by reading. One had kept sending into a partition, which no node could see |

**An operator's trial** found that `forget --folder` trusted a damaged copy of flows, that `resend` could succeed without a forgotten node's events, that errors quoted a changed identification, and that a blackout keeps owed blocks from a dead collector.

The three checks that still failed have been [examined and mended](0282-credit-only-what-was-hit.md).

## After the packet path was rebuilt

An independent test ran on the real programs, on crowded CPUs, so it says nothing of speed. Its own recorder sent TCP, UDP and pings of NAT44, NAT64 and IPv6, in trains of mixed sizes, with some IP options, absent checksums and wrong ones.
It compared the addresses, traffic class and every transport byte that arrived. After each episode it ran `keel verify`, and compared `keel flows` with its counts of packets and bytes: exactly, where the flow had lost nothing. The control was `dbe260c5`.

| Commit | Runs | Episodes | Packets | Flows compared (exactly) | Covered |
|---|---|---|---|---|---|
| `f9514684` | 11 | 90 | 7.7 M | 617,000 (536,000) | VXLAN, memif and AF_XDP; `ecmp` and `direct`; one worker and two; up to 8,900 bytes; rings of 512; lost zones, flapping nodes, a router's new Ethernet address; two upgrades |
| `7be7ccdd` | 4 | 40 | 4.2 M | 300,000 (245,000) | VXLAN and memif; both steerings; one worker and two; one upgrade |

It found no wrong byte, checksum, mapping or count, and no duplicate. When all was well, a flow was reordered only where some of its packets cannot be parked, as in the control. Beside NAT64 that includes IPv4 packets from outside without "don't fragment", which the fourth guarantee does not list.

On `f9514684`, `audit/run-kinds steered --seed 1471108510` and `rings` held, and so did `audit/run memif nat64 tight admission`, and `hairpins` and `sizes` on memif. `outlast` on memif failed in two of three runs, and the control in neither of two. The records show no broken promise:

| Check | Count | What it was |
|---|---|---|
| An expired flow lets nothing in | 3 | `batches_wait_out_a_pause` notes no outage if its two signals take over 20 ms. The flows' shards had stalled for 4.5 s, and the packets came within what that gives back. The judge is not mended |
| A subscriber within its quotas is served | 13 | The client was starved: its timers of 1.5 s fired after 3 s |

**Floods**, from the manual. An address was named, given up, announced and withdrawn through kills and a pause, and no bystander's flow ended. After a flood at a forward, callers got in again. The page's configuration for BIRD did not parse, and has been corrected.

**RADIUS**, on `7be7ccdd`. All 7,232 answered messages were on two disks, and `keel who` named no wrong account in 210 questions. The ending of flows has three faults, each shown at least twice with `radclient`, on four nodes. They were open when this was written.

| After | What happens | Of 40 | Control |
|---|---|---|---|
| A node restarts, and the first customer's Stop is missing | The next customer's Start is answered, and the first one's flows stay open | 10 or 11 | 0 with no restart |
| A node restarts | The first customer's repeated Stop ends the next one's flows, as the manual admits | 10 or 11 | 0 with no restart |
| A session begins a second after the last one's latest message, and that one's Stop and its own Start are lost | Its Stop is answered, and ends no flow | 40 | 0 if it begins 4 s after |
| The same timing with nothing lost, but a node restarts and the first Start is repeated | The same | 10 or 11 | 0 with no restart |

**Not run:** DPDK, three copies, loads near a core's limit, the audit's own scenarios on `7be7ccdd`, and RADIUS with realms, Accounting-On or a collector.
