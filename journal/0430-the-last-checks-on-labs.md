# The last checks on labs

Few of these had run since the packet path, lanes and expiry were rebuilt, and RADIUS, layouts, gateways, PCP and BGP were added.
**None lost a flow, changed a mapping or named the wrong subscriber.** One let idle flows' far ends in late, by a known limit.

Up to five labs ran at once on 12 CPUs of a Xeon, which other labs and compilers shared, at a load of 45 to 420. So the times here mean little. The programs were the release build of `aeabb11f`.

| Check | Result | Cause of each failure |
|---|---|---|
| `audit/run`, one scenario at a time | All 32 held: 259 episodes and 35 million packets. Each of the 47 checks had cases. `votes`, which is no default, was not run | |
| Of those, `bird` and `frr`, which are new | Held. A kill cost 42 ms with BIRD, and 101 ms with FRR | |
| `audit/run-kinds` | `long`, `short`, `rings` and `three` held. **`shared` and `steered` did not** | [A known limit](#a-one-way-partition-just-after-a-failover), and [the judge](#a-partition-without-beacons) |
| `audit/run-uses`, `reuse.py`, `accounts.py`, with their defaults | Held | |
| The selftests of `run`, `run-kinds` and `run-uses` | Every check can fail | |
| The cases of the bugs of `dbe260c5` | 13 of 13 | |
| Those of `cd59793f` | 72 of 74 | [Two demand a deleted feature](#the-cases-that-failed) |
| Those of `ae6bd44` | 14 of 18 | [Three need an operator or fencing, and one showed nothing](#the-cases-that-failed) |
| Those of `722cfc6` | 68 of the 73 on labs, and two more on CPUs of their own. The four patches no longer apply | [One open bug, two cases out of date, and two starved controls](#the-cases-that-failed) |
| `make demo` | Nothing lost. The longest stall of UDP was 52 ms | |
| `make soak`, at its own load | No breach, and no unjudged flow or dropped probes. No failover without a fault. Memory by quarters: 970, 992, 998, 998 MB | Void for times: the generator was 6.9 ms late. The longest loss, apart from splits, was 277 ms |
| `make stalls` **at a twentieth of its load**, so not the check itself | No breach, unjudged flow or dropped probes in its ten runs, or in three repeats | Two missed p99, and the other eleven were void. [More](#the-stalls) |

## A one-way partition just after a failover

In `shared`, 16 idle flows let 28 packets in after their timeouts. All were of two shards of one node, which had left the routes in a one-way partition and went on forwarding by hand-offs.

Such an owner normally counts no outage. But it does if any of its shards' entries is under a second older than the cut, since the far side may not know where to send (`gets_hand_offs_from`). Here a false failover had come 0.75 s before.
Every flow that was live then gets one more timeout, as [the known limits](../docs/reference/known-limits.md#what-no-node-can-tell-apart) say.

| A node pauses for 100 ms, and two others are then muted for 8 s, three times | Packets let in |
|---|---|
| 0.6 s later | 29 |
| 12 s later, on CPUs of its own | 0 |

**A wrong guess.** The first remedy had the judge excuse every shard whose owner had left the routes. But the old judge then passed six such partitions in a row, which showed that Keel does better than that. The excuse would have hidden the loss of that mechanism, so it was dropped, and the judge still reports this.

Keel could be more exact: one of the two shards had an old entry, and was given the time only because its owner had a young one. That was not built.

## A partition without beacons

In `steered`, 61 packets came in late after a partition that no beacon crossed. The second promise makes that a known fault of all flows, which starts their timeouts again.
The judge allowed this only if its client had seen an outage, and with `direct` steering NAT44 had none. So the judge was wrong.

It now allows that one timeout, counted from the mend, and also demands it. The record then holds, as do three runs of six such episodes each.
The first draft took in partitions that etcd still crosses, and left out those that are one-way. Two of those three runs failed by it, and were judged again. Where etcd crosses, one side leaves the routes, so the other has no fault.

The same judge took any gap of 0.6 s in a busy flow for an outage, even if its own client had sent late. In one record that excused most of the calm time. A gap now counts only from when a packet was owed. `long`, `short` and `rings` ran before this.

## The cases that failed

| Case | Why | The project's own test |
|---|---|---|
| `site-no-new-etcd-with-four-nodes-in-zones` | Its control wants a new etcd to be founded with no operator, which was deleted. Nothing else fails | `so_do_three_of_four_in_three_zones_with_fencing`, which has the same trigger and runs the command that `keel status` names |
| `site-no-new-etcd-after-an-earlier-restore-map` | The same | `a_restore_loses_no_flow_and_a_later_blackout_takes_one_command` |
| `power-loss-and-one-server-stays-off` | The same, if the server had a member of etcd. If it had none, the case needs fencing, and with that nobody stayed dark | `two_of_three_servers_go_on_after_a_blackout` |
| `reboot-while-an-etcd-host-is-away` | A known issue. `keel status` names the command | `a_member_that_restarts_just_after_anothers_death` |
| `two-nodes-die-together` | It needs fencing, and passed with it | `shards_open_by_themselves_once_their_holders_are_off` |
| `hot-node-is-not-relieved` | **It reached no verdict in three runs**, since its control lost 35%, 55% and 52%. [More](#the-hot-node) | `hot_workers::`. The audit's `heat` saw 22 moves |
| `cluster-failover-notes-pile-up` | It had not written its 400,000 keys in 15 minutes. [The bug is open](bugs/cluster-failover-notes-pile-up.md) for keys that no release writes | `etcd-pile-of-stray-keys` |
| `cluster-many-shards-slow-takeover` | Its lab of 4,096 shards on four nodes does not start. Such a cluster has long been refused | `a_new_cluster_does_not_start_with_too_many_shards` |
| `security-discriminator-given-away` | It stops at any warning. A copy that prints them instead got a true one of its own flood of ARP, and stole none of 100 packets | `a_discriminator_that_went_to_an_impostor` |
| `daemon-flood-by-way-of-a-sibling` | On crowded CPUs its control lost 12%. On ten of their own it passed, with 0.4% | |
| `daemon-parking-reorders-with-io-thread` | On crowded CPUs its control had two false failovers, and 1 of 23,208 pairs out of order. On ten of their own it passed, with none of 46,472 | |
| The four patches | Their five tests are in the project under the same names, and were not run here | |

## The hot node

The case raises the load until one node loses 15%, and then needs four nodes to carry as much. But shards now move while it does so. A copy that prints each step, at `e8724a54` on ten CPUs without other labs:

| Sent, packets/s | Delivered | Shards moved so far |
|---|---|---|
| 300,000 | 271,000 | 5 |
| 360,000 to 519,000 | Over 99.5% | 5 |
| 560,000, of 622,000 wanted | 309,000 | 7 |

So the hot node is relieved, and the case finds the limit of the whole lab. **Past that limit, what is delivered falls by 40%**, and nearly all the rest is `drop_over_share`. Eight subscribers sent all of it. Whether the shares or the saturated CPUs cause that fall was not traced.

## The stalls

At their own load they offer 2.5 and 3.75 million packets a second over VXLAN, which these CPUs could not carry beside the rest. They ran with `--scale 0.05`.

- On four nodes, one fault of each run lost packets for 559 to 644 ms. It kills a member of etcd while another is stalled or cut off for half a second more, and that is probably what the map waits for.
- On six nodes, `mute`, `deaf` and `cut` lost 18 to 40% of their packets, with outages of up to a minute. The generator fell behind on a fifth to a third of its schedule, in two labs at once and in the third before any fault. What starved it was not found.
  With the same seeds they then ran side by side, and the longest loss was 61 ms.

## Again, after the fixes

| Commit | Checks | Result |
|---|---|---|
| `e8724a54` | `audit/run memif dpdk bird outlast`, `run-kinds rings`, `accounts.py`, and 12 of the cases, about expiry, `keel who`, `keel apply` and collectors | All passed |

None of these checks was run on a later commit.
