# The first cases, run again after the fixes

An independent check ran the case that first showed each of the 77 bugs, with the programs of `78f0c9d` as they ship. Each ran once, beside its own control.
The machine was shared: its load rose from 9 to 120 on 32 CPUs, and its host took next to none of them. A case that depends on chance or speed shows little by one pass, which is why each has an exact test too.

**71 were mended as they stand, five had to be carried over and then were, and one was still present.**

- **`stalls_miscounted` was present.** Two more ways to it were then shown, and [mended](bugs/stalls_miscounted.md#two-more-ways-to-it).
- **`cluster-many-shards-slow-takeover`** founds four nodes with 4,096 shards, which is now refused. It was run with 400, the most that four nodes accept. It had also passed if `keel status` merely warned, and that was taken out. Nothing else changed.
- **Four cases are patches that add a test**, and no longer apply, since the test is in the project. One test is there unchanged. The files of the other three were put back as their cases have them, and were run so.

The two older series found nothing: none of the 9 defects of the first, and none of the 16 of the second. Seven of those 16 are also in the table, and `stalls_miscounted` passed there, by chance.

| Case | Verdict | What was seen |
|---|---|---|
| [audit-old-disk-votes](bugs/audit-old-disk-votes.md) | mended | 0 of 400 live flows left with another external port |
| [audit-old-etcd-member-votes](bugs/audit-old-etcd-member-votes.md) | mended | 0 of 324 live flows left with another external port |
| [cluster-stray-etcd-member](bugs/cluster-stray-etcd-member.md) | mended | The stray member is named and ignored; 0 of 680 external ports are held by two live flows |
| [log-apply-skips-owner](bugs/log-apply-skips-owner.md) | mended | `keel apply` exits 1; 3 s later, 0 of 200 new flows that the rule forbids are let through |
| [log-apply-returning-node](bugs/log-apply-returning-node.md) | mended | Of 200 forbidden flows, [0, 0, 0, 0] pass in four tries, when every node has had the rule for seconds |
| [log-apply-again](bugs/log-apply-again.md) | mended | Both runs exit 1, and `keel flows --forbidden` lists all 200 flows that still pass. With a wait of 40 s for its 5, the nodes had ended them all |
| [log-closed-pipe](bugs/log-closed-pipe.md) | mended | It exits 0, panicked: False; the policy is {2}, and 0 of 200 forbidden flows pass |
| [nat-off-apply-breaks-for-good](bugs/nat-off-apply-breaks-for-good.md) | mended | Three changes of one rule exited with [0, 0, 0], and printed [2, 3, 3] lines. |
| [state-third-copy-let-go](bugs/state-third-copy-let-go.md) | mended | 200 of 200 flows outlived two crashes, and 0 of 18 shards started empty; just before, 0 had two holders, and `keel status` had 0 unprotected and the warnings [] |
| [state-zone-without-routers](bugs/state-zone-without-routers.md) | mended | 200 of 200 flows outlived the loss of a zone, and 0 of 24 shards started empty; before it 0 had both copies in one zone, and the warnings were ['BFD is down between a router and n1, n3'] |
| [state-new-shard-one-table](bugs/state-new-shard-one-table.md) | its test passes | 1 test |
| [log-who-other-block-size](bugs/log-who-other-block-size.md) | mended | For 150 ports in use, `keel who` gives 150 right names |
| [log-who-calendar-put-back](bugs/log-who-calendar-put-back.md) | mended | For packets sent while every clock was right, `keel who` gives 60 gaps |
| [log-who-node-with-old-pool](bugs/log-who-node-with-old-pool.md) | mended | For ports in use, `keel who` gives 28 right names and 13 gaps |
| [log-who-calendar-put-forward](bugs/log-who-calendar-put-forward.md) | mended | The flow forwards, and `keel who` says that the log has a gap |
| [log-ipfix-slow-collector](bugs/log-ipfix-slow-collector.md) | mended | 79901 subscribers were seen outside. At the crash the collector had read 58009 on 4 connections, and 50470 events were in the backlog. In the end 0 are, and the collector lacks 0 |
| [log-ipfix-dead-collector](bugs/log-ipfix-dead-collector.md) | mended | 1 warnings; in the end the backlog is 0, and the collector lacks 0 of 200 assignments |
| [log-keep-days-calendar](bugs/log-keep-days-calendar.md) | mended | 100 events had 200 copies on the disks, and [200, 200, 200] after each node's start |
| [log-second-disk-same-zone](bugs/log-second-disk-same-zone.md) | mended | 0 of 100 confirmed events are on no disk outside the lost zone; `keel who` says held for 10 of 10 |
| [security-command-reflected](bugs/security-command-reflected.md) | mended | After one kill, `keel who` proves no holder for 0 of 41 ports in use (0 holders named for those); before the kill, 0 events were unconfirmed, with 4 warnings |
| [audit-disk-never-catches-up](bugs/audit-disk-never-catches-up.md) | mended | Empty disk: 0 warnings, and 2 s after the next kill 200 of 200 flows work; old disk: 0 warnings, and 2 s after the next kill 200 of 200 flows work |
| [nat-forged-rst-then-syn](bugs/nat-forged-rst-then-syn.md) | mended | 5 of 5 exchanges worked afterwards; both ends are still established: True; drop_out_of_window is 0 |
| [nat-half-closed-expires](bugs/nat-half-closed-expires.md) | mended | The answer arrived after 5 s of quiet |
| [nat-forged-rst-ends-quiet-flow](bugs/nat-forged-rst-ends-quiet-flow.md) | mended | The server's next message arrived; the RST was challenged: True |
| [nat-inbound-reuse-hangs](bugs/nat-inbound-reuse-hangs.md) | mended | connect() succeeded, and its data arrived; drop_out_of_window is 0 |
| [nat-fast-open-reuse-hangs](bugs/nat-fast-open-reuse-hangs.md) | mended | The second connection got its answer after 0.0 s |
| [daemon-parking-with-two-mtus](bugs/daemon-parking-with-two-mtus.md) | mended | Of 120 flows, 120 got a 1,480-byte packet through before, and 120 after one node's MTU was raised; 0 were counted as malformed, and the warnings are [] |
| [nat-retired-address-unreachable](bugs/nat-retired-address-unreachable.md) | mended | 50 of 50 subscribers could reach 198.19.9.9, which is not in the pool; warnings: [] |
| [nat-bypass-ignored-after-kill](bugs/nat-bypass-ignored-after-kill.md) | mended | After the apply and the kill, the bypassed server saw 100.64.0.1 as 100.64.0.1 |
| [log-flows-on-deposed-owner](bugs/log-flows-on-deposed-owner.md) | mended | `keel flows` and `keel flows kill` both exit 1, and say that an owner could not be asked |
| [stalls_miscounted](bugs/stalls_miscounted.md) | **present**, and since mended | No flow worked, and 18 to 24 of 24 shards counted as stalled. With the new fix, 24 every time |
| [daemon-failovers-not-counted](bugs/daemon-failovers-not-counted.md) | mended | A node was replaced 3 times, and `failovers` rose by 3 |
| [log-resting-shared-ports](bugs/log-resting-shared-ports.md) | mended | 100 ports rest, and 100 are listed |
| [log-stale-disk-warning](bugs/log-stale-disk-warning.md) | mended | 22 s after the disk was mended, the warnings are [] |
| [cluster-failover-notes-pile-up](bugs/cluster-failover-notes-pile-up.md) | mended | n3 is back; a kill then stopped flows for 0.1 s of 4 |
| [cluster-partition-both-sides-stay](bugs/cluster-partition-both-sides-stay.md) | mended | 249 of 300 flows work 4 s into the partition |
| [slow_path](bugs/slow_path.md) | mended | 200 of 200 flows work, 8 s later |
| [router_mtu](bugs/router_mtu.md) | mended | 200 of 200 flows work, with 3 warnings, on vxlan; 200 of 200 flows work, with 3 warnings, on xdp |
| [cluster-starved-node-never-takes-over](bugs/cluster-starved-node-never-takes-over.md) | mended | Warnings before the kill: []; flows stopped for 0.2 s of the 6 s after it |
| [daemon-hung-worker-on-a-noisy-machine](bugs/daemon-hung-worker-on-a-noisy-machine.md) | mended | 96 of 96 flows worked before the worker hung, and 96 did 10 s later; 1 failovers, and 0 shards stalled |
| [cluster-hand-off-needs-two-relays](bugs/cluster-hand-off-needs-two-relays.md) | mended | 200 of 200 flows work after 6 s; 0 shards stalled; nodes all serving |
| [hung_disk](bugs/hung_disk.md) | mended | 100 of 100 new subscribers get a flow, with 2 warnings |
| [etcd_full](bugs/etcd_full.md) | mended | 1 warnings, 10 s later |
| [log-hung-search](bugs/log-hung-search.md) | mended | The questions took 6 s. 10 s after the last, 200 of 200 flows work, n3 is serving, 0 shards are unprotected, `keel flows kill` exits 0, `keel forget n3 --dry-run` exits 1, and SIGTERM ends the node |
| [daemon-shedding-outlasts-overload](bugs/daemon-shedding-outlasts-overload.md) | mended | 42% were lost in the second of the flood, none in the next 15, and 2.1% in the last; no failover |
| [daemon-second-process-takes-the-wire](bugs/daemon-second-process-takes-the-wire.md) | mended | The second process cannot listen; 15 s later n2 owns 6 shards, is in the routes, and there is no warning |
| [no_route](bugs/no_route.md) | mended | 200 of 200 flows work, with 0 warnings |
| [daemon-one-subscriber-evicts-nodes](bugs/daemon-one-subscriber-evicts-nodes.md) | mended | 24 bursts at 175440 packets/s caused 0 failovers, and the nodes took a worker for hung [0, 0, 0] times |
| [nat-blind-sweep-fills-pool](bugs/nat-blind-sweep-fills-pool.md) | mended | 4 s after the last query, with a timeout of 2 s, 1139 flows were left; 160 of the 160 could open a flow, and 100 of 100 bystanders |
| [security-junk-passes-for-a-member](bugs/security-junk-passes-for-a-member.md) | mended | 0 datagrams dropped at the heartbeats' socket, 0 failovers, 0 BFD sessions lost, subscribers' packets lost for 0.0 s (down to 100% delivered) |
| [security-trickle-of-junk-stalls-shards](bugs/security-trickle-of-junk-stalls-shards.md) | mended | In the last 5 s, at 45000 junk datagrams a second, 100% of the subscribers' packets got out; 0 failovers |
| [security-stranger-forces-fragments](bugs/security-stranger-forces-fragments.md) | mended | 5 s later, 100 of 100 flows carry packets of 1,038 bytes; 0 shards count as stalled; 0 failovers; warnings: [] |
| [security-router-reflects-error-to-nodes](bugs/security-router-reflects-error-to-nodes.md) | mended | 0 of 12 paths between nodes have a lowered MTU, and the nodes made 0 fragments |
| [security-forged-error-shrinks-tunnel](bugs/security-forged-error-shrinks-tunnel.md) | mended | The router's lowered MTUs towards the nodes are [], and it cut 100 packets into 0 fragments |
| [inbound_denied](bugs/inbound_denied.md) | mended | 200 of 200 other subscribers could be reached |
| [security-icmp-allowance-shared](bugs/security-icmp-allowance-shared.md) | mended | 50 of 50 packets of 1,450 bytes to 100.64.1.69 on 198.18.0.150 were answered; the flood was at 198.18.0.150 |
| [daemon-flood-by-way-of-a-sibling](bugs/daemon-flood-by-way-of-a-sibling.md) | mended | The other subscribers lost 0.0%, and waited 13 ms at the median |
| [security-arp-behind-a-packet](bugs/security-arp-behind-a-packet.md) | mended | 0 BFD sessions lost, 0 failovers, subscribers' packets lost for 0.0 s (down to 100% delivered) |
| [security-discriminator-given-away](bugs/security-discriminator-given-away.md) | mended | The discriminator was given away, and 0 of 100 subscribers' packets went to the thief |
| [daemon-flood-ends-bfd-by-way-of-arp](bugs/daemon-flood-ends-bfd-by-way-of-arp.md) | mended | In 30 s of flood n0 lost its session 0 times |
| [security-idle-clients-block-health](bugs/security-idle-clients-block-health.md) | mended | /healthz answered after 0.0 s, and /metrics after 0.0 s |
| [sim-dead-relay-convicts-healthy-node](bugs/sim-dead-relay-convicts-healthy-node.md) | mended | A kill of n1 stopped flows for 168 ms, and n0 was given up by [] |
| [sim-ping-test-blames-silence](bugs/sim-ping-test-blames-silence.md) | its tests pass | 2 tests |
| [cluster-mended-node-stays-shut-out](bugs/cluster-mended-node-stays-shut-out.md) | mended | 0 unprotected and 0 stalled; then a kill stopped flows for 0.1 s |
| [cluster-lost-router-link](bugs/cluster-lost-router-link.md) | mended | Flows stopped for 139 ms, and for 178 ms soon after another node had stalled |
| [cluster-zone-split-takes-600-ms](bugs/cluster-zone-split-takes-600-ms.md) | mended | Flows stopped for 160 ms |
| [sim-small-mtu-found-late](bugs/sim-small-mtu-found-late.md) | its test passes | 1 test |
| [cluster-etcd-member-out-unnoticed](bugs/cluster-etcd-member-out-unnoticed.md) | mended | With no warning and no shard unprotected, a kill stopped flows for 0.2 s |
| [cluster-no-spare-tables](bugs/cluster-no-spare-tables.md) | mended | n0 had 434 MB, and touched 0 MB more in the failover |
| [cluster-many-shards-slow-takeover](bugs/cluster-many-shards-slow-takeover.md) | carried over: mended | Its cluster is refused. At the limit, a kill stopped flows for 0.1 s |
| [daemon-stale-without-offload](bugs/daemon-stale-without-offload.md) | mended | Packets over a second old that came out after each pause: [0, 0, 0, 0, 0]; 5 failovers |
| [daemon-stale-hairpin](bugs/daemon-stale-hairpin.md) | mended | 0 packets came out about 0.8 s late, after 0 of 30 pauses |
| [daemon-parking-reorders-with-io-thread](bugs/daemon-parking-reorders-with-io-thread.md) | mended | In 0 of 15104 pairs the small packet arrived first; 0 failovers, `parking_full` rose by 0, and `sends_offloaded` by 59792 |
| [daemon-io-thread-hides-overload](bugs/daemon-io-thread-hides-overload.md) | mended | Live flows lost 0.0% and waited 2 ms at the median; new flows were refused, with a warning |
| [known-flapping-path](bugs/known-flapping-path.md) | its test passes | 1 test |
| [audit-log-events-late](bugs/audit-log-events-late.md) | mended | 0 events were on no disk 11 s after the last fault, and 0 after 11 s |
| [log-second-disk-hot-spot](bugs/log-second-disk-hot-spot.md) | mended | The disks have the events of [2, 2, 2, 2, 2, 2, 2, 2] nodes; with a few disks out of use, 0 of 100 events find no second one |

## The carry-over of `cluster-many-shards-slow-takeover`

Another independent check compared it with the case. The changed script was not kept, so it was made again from the description above.

**It is as strict for a cluster that is founded as the case's is.** The refusal of 4,096 has a test of its own, 400 is the worst that four nodes accept, and the flows, the kill and the bound are the case's.
It is stricter in that a warning no longer passes. The case's bound is four tenths of a second with loss, so neither form proves 300 ms.

**It does not show that no cluster can have so many, for the limit can be got round.** It is checked only at founding, and only on average. One run of each, on a crowded machine:

| Cluster | Most copies on a node | `keel status` before the kill | Tenths of a second with loss |
|---|---|---|---|
| 400 shards on 4 nodes | about 200 | no warning | 1 |
| 300 on 3 nodes in two zones, and the lone node is killed | 300 | warns | 1 |
| 800 on 8, drained to 4 | about 400 | warns | 2 |
| 1,200 on 12, drained to 3 | about 800 | warns | 3 |

No drain was refused. None of these broke the case's bound, but 400 copies [once did](bugs/cluster-many-shards-slow-takeover.md). By reading, 41 nodes that are drained to four are the case's own cluster, which was not run.
So the bug is mended for new clusters with even zones, and only warned of in the others. To refuse a drain would not mend that, since the node can be stopped without one, and nor can a failure be refused.
Such a founding and such drains [have since been refused](bugs/cluster-shard-limit-got-round.md). The rest is a [known defect](../docs/reference/known-issues.md#known-issues).

## Once more, at `cf1a58f`

Each case ran once, at a load of 55 to 110 on 32 CPUs. **71 were mended as they stand, and one was present:** `daemon-flood-by-way-of-a-sibling`, where the other subscribers lost 8.7% and 5 are allowed.
It did not recur in 16 more runs, and the search found [an older weakness](bugs/daemon-flood-by-way-of-a-sibling.md) that is now listed as open.
The other five showed nothing, as before. Four are patches whose tests are in the project and pass there, and the cluster of `cluster-many-shards-slow-takeover` is refused. The two older series again found none of their 9 and 16 defects.
