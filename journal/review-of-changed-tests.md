# Review of changed tests

An independent check, by reading. Nothing was built or run, so no finding here has been reproduced. It describes the code as it was read, before any remedy.

## Not as strict

**The tests of load on the timers that ship** (`floods`, `overload`, `slow_worker`, and the flood in `xdp`). The old ones were not wrong. They only left the defaults untried.
The new ones are stricter about a sudden delay, and weaker about one that grows. The old failed if a heartbeat was ever 30 ms late. `expect_timely_heartbeats` stands in for that, but:
- It allows a proposal of 100 ms and three times the machine's stalls, and no proposal exceeds 150 ms. So it cannot fail once any CPUs have stalled for 17 ms in all within any 150 ms, or if the first proposal was 150 ms.
- It looks as the load ends, and lateness is forgotten with a half-life of 15 s. `floods` looks once, after all of its floods.
- BFD was held to 40 ms, and now follows the timeout up to 150 ms.

*Remedy:* bring back `with_fixed_timers`, and run these tests with it as well as on the defaults.

**`takeover_time`.** The draft that killed again until a takeover was in time was wrong, and it was right to take that out. But the allowance also grew, from the longest stall to all the stalls of all CPUs, from before the kill.
Those are measured at ordinary priority, so Keel's own load counts, and a slower takeover earns more. A planted one of 1,089 ms [passes](weak-checks.md#a-takeover-in-300-ms).

*Remedy:* keep the one kill, bring back `Stalls::longest`, and require `outage <= PROMISED + longest`. Real outages were 130 to 227 ms.

**`what_a_hung_collector_has_not_read_outlasts_the_loss_of_the_nodes_disk`.** The old one could never pass, since it had one node. But the new one goes on calling `look` on the node that is supposed to be lost, and `look` hands over whatever no peer keeps yet.
So it would pass if `handle_delivery` did not call `have_kept` at all, and it does not show that a peer has the event before it is confirmed.

*Remedy:* in its last loop, call `look` on `peer` alone.

**`the_shard_of_a_node_without_tcp_goes_on_giving_blocks`.** The case that it replaces had a timeout of 2 s, because a false alarm would move the shard away. The new test has neither that nor a check, and would then pass with no datagram sent.

*Remedy:* require at its end that the first shard has the same owner.

**`pauses`.** The old one was not wrong. With fixed timers it ran nine pauses, and now runs four. The others run only with timers that earlier pauses have raised, so those of 200 and 300 ms end at another step of a takeover.

*Remedy:* `survive_pauses(&FIXED, &PAUSES_MS)`.

## As strict

- **The other tests that moved to the defaults** (`bad_paths`, `checking`, `etcd_forks`, `etcd_gone_back`, `monitoring`) keep every check, and do not depend on a load that delays heartbeats. `steadily` now runs a test once, and excuses nothing.
- **The capture's filter.** The old one was wrong, since it took echoes for traffic. The new one leaves out only UDP to port 3785 whose source is its destination. Beacons are still captured, which will matter to a test that captures in a partition.
- **`deliver`.** The old tests were wrong to assume that loopback delivers before a send returns. No assertion or limit changed, and the marker that one test had is now in every `route`.
- **`partition.rs`.** `Store::Split` differed from `Store::Down` only by an input that no longer exists. The two expected failures keep their assertions, and three sides are tried in one more case.
  `assert_lasts` no longer tells nodes that they have lost etcd, which the new rule does not read. To keep it so, call `set_reaches_store(false)` where the old call was.
  The rig delivers beacons without their ports, so only the lab tests those.
- **The expected failure about a short hold.** Its settings are now refused, which has a test, and the new ones are accepted and show the same defect with the same assertion.
  A sliver is left that the known defects do not name. `DelayLimits` calls a path dead at two fifths of the hold, and sees nothing under two heartbeats, so a hold needs five heartbeats and not four. With 10 and 40 ms, a delay of 19 ms passes for sound.
- **`Connection::flow`.** It only gains an assertion. The first version, with exactly one record, is wrong once a former connection has its own, and still applies to every test with one handshake.

## Beacons

**A subscriber or a host on the Internet cannot forge or replay one.** It needs a random 32-bit discriminator that they never see, and `routers.nft` forwards it only between neighbours.

**A host on the routers' network can, and it costs more than forged BFD does.** A beacon is not sealed, and has no sequence number. One node's discriminator is enough, which that host has if it sees the wire, or is the impostor of the known defects.
While any two nodes are lost, even if they are only dead, it can claim 65,535 shards in the name of one. The node that hears it tells its peers, as `rival`, and **every node leaves the routes** for as long as that goes on. Forged BFD ends one session.
`SECURITY.md` does not say so.

*Remedy:* add to a beacon a tag under the cluster's key, over the sender's and the receiver's runs, the weight and a counter that must rise. Until then it needs an expected failure, and an entry in the known defects.

**No way was found for both sides to leave for long.** A node weighs itself at no less than it claims, and sends only over a session that is up, so whoever claims the most stays.
Both can be out for about the 0.3 s that a beacon lasts, if the heavier side loses nodes just as the lighter leaves. If no side has a shard, all leave, as is meant.

## Log events in datagrams

**No way was found to confirm an event to the disks too soon.** The choice of peers and `are_apart` are as they were. An answer is sealed, names the peer's run and a random number, and follows the sync. The empty request that tests the path is never taken for a store.
`Confirm` sets only the collector's bit.

**An event can be confirmed to the collector with no peer keeping it.** If three peers do not answer, or the node is too busy to list them, that batch and all those of the next 2 s are confirmed all the same.
If the collector hangs meanwhile and the node is then lost with its disk, the collector never gets them. Two disks still had them. `docs/logging.md` says that this takes a restart of the peer, and no expected failure shows it.

*Remedy:* have `handle_delivery` return whether a peer keeps the batch, and confirm it only then, or if no peer is in contact. Otherwise it needs an expected failure, and an entry in the known defects.

The peer that keeps a batch is not chosen by `are_apart`. If the first does not answer, it may be one in the same zone or on the same server.

## What was done about it
- `floods`, `overload`, `slow_worker` and the flood in `xdp` run with the fixed timers as they did, and on the defaults too. `pauses` has all nine pauses with both.
- The collector's two-node test and `the_shard_of_a_node_without_tcp_goes_on_giving_blocks` were tightened as asked.
- `takeover_time` no longer takes off stalls that Keel's own load causes. It still takes off all that the host causes, so it shows little on a busy one. It is a new test, and replaces none.
- The forged beacon and the batch that no peer keeps are **open**, with no fix tried yet, and are in [the known defects](../docs/reference/known-issues.md#known-issues). `HEARTBEATS_IN_HOLD` is still 4.

## A second independent check, by reading
At `b8820c8`. Nothing was built or run, and the journals' figures were taken on trust.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `on_noisy_machines_adaptive_timers_…` | Yes. Counts of 2 and 5 cannot show a ratio, and seed 4 failed it before the fix | Yes. The ratio and the workload are the same, the seeds run on from the old one, and six runs are held to 300 ms. One seed alone may now miss the ratio |
| `floods`, `overload`, `slow_worker`, `xdp`, `pauses` in `b4c002b` | Too lax | Yes. They run in full with both kinds of timers |
| The hung collector, and the node without TCP | Too lax | Stricter. The second would still miss a shard that left and came back |
| `takeover_time` | Too lax | Stricter, but it still takes off the stalls of all CPUs, and not only the longest |
| The audit's **prompt** | Yes. It gave an event that was made after the fault less than L1's ten seconds | Yes, for L1. Older events get 10 s where they had 11, and any hole that is left fails. As before it sees only holes, on all disks together, once the load has ended. The plant does not try `wait_for_log` |
| Outages while a path is delayed | Yes. It counted time in which the flow's later packets were arriving | Yes, for outages: the first arrival ends one, as it does after a loss. In those episodes only **fresh** now limits an overtaken packet, even if Keel held it |
| The plant for **silence** | Yes. Its 10 ms could hold no packet of that shard | Yes. The judge is the same, and the breach is a single packet |
| `partner_of_frozen_main_dies`, split in two | In part. No promise gives 3 s for two faults, but what it met is a known defect | **No**: see below |

**The split episode.** A death after 3.5 s is held to 300 ms, which is new and stricter. But one in the first 2.5 s now has no limit at all, even for shards that the two nodes do not share, and the faults are held for 3 s where it was 4.
The stall that it found is `open_bug_a_node_that_cannot_write_has_others_write_its_failovers`, so the audit now passes over an open bug.

*Remedy:* give `partner_of_frozen_main_dies_at_once` its 4 s and its limit of 3 s again, and move it to `defects`, where a breach is expected.

### The two fixes
**Slight loss waits for the next beat.** No detour was found that is more than one heartbeat later than it was. Any change to or from a grade below `Lossy` still goes at once. But [its journal](bugs/cluster-heartbeats-grow-with-slight-loss.md) is wrong in two things:
- The node at the path's other end is *not* told at once in a large cluster. `beat` returns early unless there is news or an answer is due, and does not look at `questions_due`. So that node waits for the next beat too.
- A path that is slow, and not yet dead, is also graded `Lossy`. So its detour waits too, which the cost leaves out.

**No surplus in another zone.** No drain or move was found that never ends. A draining backup never covers, and at most one backup does. One that covers is unwanted only while it is missing, which ends when it is heard or lost.

A narrow way to the old bug is left. Let the other zone have two backups, one missing and one draining, and the owner's zone have enough holders. If the missing one is listed first, it is dropped because the draining one spans the zones, and then the draining one is dropped too.
The shard keeps its number of copies, but in one zone, until `cover` finds it another.

*Remedy:* in `covers`, leave draining backups out of the other holders. That also changes the count in `would_cover`, so it needs a test.

After that check, `partner_of_frozen_main_dies_at_once` has its limit of 3 s and its hold of 4 s again, and is among the `defects`.

## An independent check of `8b48f631..a875a864`, and of four earlier changes
By reading. Nothing was built or run, and the figures in commits were taken on trust. Every test's name from `8b48f631` is still there, and none of those is newly ignored or expected to fail.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `every_fault_of_the_format_on_rings` gives an assertion to `an_isolated_node_on_rings_loses_its_shards` | Yes. The leader at 5 s may be the node that restarted at 2 s, with no shard yet | Yes. The 18 faults are judged as before, and the same assertion follows a fault that must bite |
| The test of `keel who --file` waits for the idle shard's log | Yes. `gap` is right before a log begins | Yes, for the answers. That the log begins within a second is not checked: it gets 60 |
| `etcd_damaged` edits by a transaction | Yes. It could undo a failover | Yes |
| The lab repeats its own `etcdctl` | Yes. An election may drop a request | Yes. Those calls set a fault up or read a value, and time nothing |
| A lab with zones is ready when the listed members have joined | Yes. etcd's members do not stay on the first three nodes | Stricter with zones: no learner, and the widest spread. The same without them |
| `scripts/run-apart` gives its spinners sessions of their own, at nice 19 | Yes. With autogroups they took CPU from a lab's daemons | Yes. No limit or rule for a void run changed |
| `surges`: recovery, and one subscriber's flood | Too lax | Stricter. Recovery gets 2 s for every shape, and a flood's first second is judged for loss. The calm before the flood went from 2 s to 6, so **a flood soon after a start is no longer tried** |
| `classes`, `mappings`, `hostile`, `settings` and the audit's client, where GRE was refused | Outdated, since GRE now crosses | Yes. SCTP stands for what is refused, and the first two also check the source address |
| The fuzzers' `check_forwarded` | Outdated | Yes. It excuses only GRE whose ends are unchanged, which those rigs pass by `firewall.pass_protocols` |
| The simulator's judge of mixed traffic | Outdated by tunnels and forwards | **Nearly**: see below |
| The bench's judge knows the filling's sum | No, only slow | Yes. It still compares every byte, and the checksum |
| The simulator's one rig, `reads_counting_packets!`, the rigs of `xdp_queues` and `deploy_guide`, `Conversation`, `Traffic`, and two planted bugs | No. Code moved | Yes |
| `passed`, `readers`, `rings/dpdk` and `settings/plan` | No | Stricter: they check more |
| Earlier: `--tolerance 0` in the upgrade's test, `634a2f2a` | Yes. A second before its first flow, the log may not have begun | Stricter. The block must be the subscriber's at that very time |
| Earlier: the lighter `hot_workers`, `46a5717a` | Its full sockets were. The commit shows no need for the lower rates as well | Yes, for its decisions. Load over capacity went from 1.5 to 1.6, and for the warning from 5 to 6, so both are a little easier to notice. Neither version counts lost packets |
| Earlier: a NAT64 test's floor, said to have gone from 300 to 100 | Unknown. No commit has the 300 | The likely one is `passed > 100` in `every_forbidden_packet_that_passes_is_a_leak`. That only guards against an empty run, and the count of leaks must still be exact, so it is sound as it stands |

**The judge of mixed traffic.** `TunnelTaken` now counts as a lack of room for any protocol, so a new TCP or UDP flow that was wrongly refused with it would pass.
On a port that has ever had a forward, the judge accepts `InboundShare` for a new flow without counting the share, and lets strangers reach that forward's inside end for good. So it would miss a removed forward that goes on admitting. Runs without forwards are not touched by those two.

*Remedy:* accept `TunnelTaken` only for a tunnel, and forget a forward once its removal is in force.

### The guests, against `cfc98895`
**They are not as strict.** The verdict at the end is the same: no breach, `keel verify`, `keel who`, and clean logs. But they try less. [The guide](../docs/dev/evidence.md#on-emulated-servers) claims only the combinations that are left.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `the_guide_on_vxlan` and `the_guide_on_af_xdp` are gone | **Not shown.** [One was stopped for being slow, and the other not run again](0119-emulated-servers.md) | **No.** No test runs VXLAN, or AF_XDP without a bond, under real systemd. The bonds' scenarios do type AF_XDP's steps |
| AF_XDP has virtio in place of e1000e, with a backup | Yes, for the loss of a link, which QEMU's e1000e does not report to Linux | **No.** AF_XDP now meets e1000e nowhere |
| Clocks are three times slower, and timers a third as long | Yes. Workers hung for lack of CPU | The same in true time. Waits that no setting changes are three times as long |
| Service gets 180 s in place of 60, and a boot 600 in place of 400 | They follow the clocks | No laxer by the guests' clocks |
| A new flow opens each second, in place of four | Not shown | A quarter as many in true time, and three quarters by the guests' clocks |
| The switch must have every LACP member before one is cut | Yes. That could cut the only working one | Yes |
| `keel status` must succeed after each cut, and service is checked while `n2` is off | Too lax | Stricter |
| The cluster settles before the guide's ping, and a reboot starts QEMU afresh with the time of `n0` | Both follow the clocks | Nearly. The guide's kill may now come after iperf3 has ended, and no card goes through a warm reset |

*Remedy:* put both scenarios back, to be run by name, and give the one for AF_XDP e1000e cards, since it cuts no link.

## The fixes since 0.2.0

Each group was read by the independent test of its fixes. Tests that only became stricter are left out.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `damage::an_owner_stops_…`, now `an_owner_refuses_…` | Yes | Nearly: it compares only counts. `protocol::transactions` compares whole tables |
| `xdp_vlans` | The node now turns the offload off | **No.** Nothing tests the refusal of a card on which it is fixed |
| The balancer's `health::…taken_out…` | No | Not at first, which hid a fault. Its old form is back beside the new |
| The balancer's rig | No | **No.** Its failovers now run with checks turned off. It sent none before either |
| Four of `tcp_former`, on expiry and rejudging | Yes | Yes |
| `tcp_former`'s bypass, and `tcp_late::a_former_connection_goes_…` | They pinned the early end | **Looser**, since nothing was checked between 242 and 7,442 s. The second has checks there now |
| `security`'s wrong key, `check_config`'s founder | The second, yes | Yes |
| `subjects`, for a subscriber that the log lacks | No, it was 0.2.0's rule | Exact, for a rule that says `nobody` more often |
| The simulator's judge of the table's reserve, changed after seed 7 failed | Yes. It counted the backlog's room as free | **No.** It excuses refusals up to a backlog earlier |
| Two of `replay` | Yes. A FIN proves nothing | Yes |
| `disk_tests`, with no working disk in the other zone | No. **A documented guarantee gave way to availability**: two disks of one zone now do, until the other zone has one | Yes, for the new rule |
| The lab's full backlog | It pinned the lockout by a dead collector | Yes, but it does not cover a dead collector in format 14 |
| The simulator's judge of forwards | It never forgot one | Stricter |
| The lab's `who`, for a file of questions | No | Not at first: it lost its question about the founding policy, which is back |
| `same_as_ipv4::states`, and the simulator's spy | NAT64 now has a record of counters | Yes for flows. That record is not judged |
| `keel-count`'s scenes | The same | **Slightly weaker.** They count flows, and no other records |
| The model of etcd's members, in which a guard that has claimed cannot join on an earlier election | Yes. The real guard cannot either | It narrows the search, to what the guard can do |
| The simulator's `gone_by` | Yes, for flows that a cut keeps | **No.** It takes its excuse from the nodes' own cuts, so a false cut excuses any lateness. Nor is a dormant flow's mark simulated |
| The simulator's aged counts of packets, which start short of 2^47 | The count lost a bit | Yes |
| `partial_outages`, whose backup now uses format 15 too | Yes | Yes |

Of the four earlier changes that nobody had read, the seeds, the short delta and the 700,000 are as strict as before. **The audit's timeout of an hour for NAT64 is weaker.**

### What was put back

The table above describes the tests as they were read. A check that wrote none of those changes then restored these.

| Test | Now | The plant that it catches |
|---|---|---|
| A card whose offload is fixed | Two unit tests: that the kernel's answer is read so, and that such a card is refused. No virtual card has it, so nothing tries the call between them | The wrong bit is read; the refusal is skipped |
| The balancer's rig | Checks are on, and each owner probes the real stacks every 40 ms | None was run |
| `keel-count`'s scenes | The table must have exactly the flows' records, and with NAT64 one for each external address that the servers saw | The 10,084 further records of a `[log]`, given by `--settings`. The check before it passed them |
| The audit's NAT64 timeout | 20 s again, as it first was. The judge excuses nothing, so a starved lab can again show a false breach | None. That takes a lab, and none was run |

### The later fixes

Read, and not run, by the independent test of each group. Tests that became stricter, or stayed as strict, are left out.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The simulator's judge, which adds up short gaps | It fitted the weaker promise | **No.** Seven close gaps of 80 ms excuse a whole timeout, though the engine needs a second of breaks |
| The test network, which takes a leap of 100 ms for service | No | Yes for expiry. Leaps cannot stand for slow turns |
| `apply::an_edited_setting_…` | Outdated | Yes, but it no longer covers the warning about `port_rest_s` before `upgrade finish` |
| The middlebox's rig, which counts SYN-ACKs by both numbers. It was changed after a random run failed | Yes. An answer that acknowledges other data is a second answer | Slightly looser, and still four records at most |
| `forget_misses_events_…`, changed after it failed | Plausibly | **No.** Any count passes |
| `a_whole_old_log_has_no_gap_for_the_further_shards…` | No. 0.2.0 promised it | **No.** It has eight subscribers, where it had one |
| `only_the_shards_of_the_cluster…` | No | **No.** It gets the writer's plan even for new logs |
| The model's `ONE_HISTORY` | Yes. It excused old disks | Stricter there. It allows a founding after a lone founder's. Wipes and notes are not modelled |
| What replaced `open_bug_no_second_etcd_…` | Partly. It forbade harmless foundings | **No.** The new etcd's growth is searched with one entry, where it had two. Since put back |
| `…one_of_five_servers_off…` | Yes. The lab had three members | **No.** It lacks five voters and the late server's return. Since put back, as `four_of_five_voters_…` |
| `takeover_time` | Too lax | Stricter, but stalls in the moments before the kill still count |
| `together`, for a caller's SYN that waits | Yes in format 15, where the answer opens the flow | **No.** Format 14 had 25 seeds, where it had 100. Such a flow needed no event at all, even in format 14. Since put back: every seed runs in both formats, and the event is due with the answer |
| `tcp_collisions`, which skips waiting SYNs | Yes in format 15, where one may outlast the flow | Yes, and it runs both formats. It skipped them in format 14 too, which has none. Since put back. It had [an older mistake](bugs/test-collisions-judges-unlisted-records.md) |
| memif's `the_client_takes_only_a_length_that_fits…` | Outdated. Its counter is gone | Yes. Each of the three bad descriptors must give an empty frame, in order |

### The simulator's judges, and `takeover_time`

Restored by a check that wrote none of the changes. Few of the usual runs last long enough to show a late flow, so `faults::overdue` strikes late in a timeout and then has both ends speak.

| Judge | Now | The plant that it catches |
|---|---|---|
| `gone_by`, for cuts | A node's cut counts only while injected faults, by `silences.rs`, have lately kept two peers from it. For the far end, one of them must have been alive. A dormant flow's mark is simulated | `rule-09-one-dead-node-is-a-side`, `rule-09-suspicion-is-a-partition` |
| A failover (K61) | The new owner inherits the stretch, and the takeover is a break of its length and 600 ms. It still excuses a timeout after a clock's jump, or just after another node's pause | `rule-09-failover-is-an-outage` |
| The sum of short gaps | A second, of gaps over 90 ms or in which the shard was seen not to serve. Each gets up to 60 ms for the engine's turns | `rule-09-breaks-add-up-too-soon` |
| The table's reserve | Unchanged. It counts the records itself, and is exact for what docs/limits.md says. The old one was stricter only by being wrong | `limits-reserve-counts-events`, which refuses flows as many records too soon as there are events waiting |
| NAT64's record of counters | The identifications that leave for one server must follow on and never repeat, whoever owns the shard. A table that has been full is excused. It found [a bug](bugs/sim-identifications-repeat-after-an-undone-batch.md) | `nat-identification-not-inherited` |
| `takeover_time`, and `two_releases`, which had the same mistake | Only stalls within the outage itself are taken off | None. `a_stall_before_or_after_an_outage_excuses_none_of_it` tests the sum |

The judge of the inbound share was changed after seed 7100003913 of `--nat64` failed. It was outdated: a caller's waiting SYN now has a record, which the manual counts against that share. It is exact for the new rule.

### Two judges that were changed after seeds failed

Read, and not run, by a check that wrote neither.

| Judge | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The inbound share, which counts waiting SYNs | Outdated. docs/tcp-verdicts.md counts them against the share | Yes, for that rule. It adds only records that are in the table, and charges them to no subscriber or caller. It knows them by the product's `is_waiting_syn`. It is not quite exact: the product also counts former connections that the outside opened, which can only make the judge report too much |
| `may_trust_undone_run` | No. It found [a bug](bugs/sim-identifications-repeat-after-an-undone-batch.md), which is open and has an expected failure | **No**, and it excuses more than that bug. Any new epoch under the same owner will do, such as a new backup, though nothing was undone. Its 300 ms grow by all the run's delays and jumps of clocks. Numbers that it excuses are not recorded, so a later repeat of one is missed. A node that has not owned the shard before is still judged in its first epoch |

### A second reading of those that were left

By a check that wrote none of the changes.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The simulator's sum of breaks, `88154b4d` | Yes. The sum is an upper bound, and to begin again at zero put it below the engine's | It is looser for up to 5 s after a possible outage, but the engine's own sum may then be anything under a second, so no smaller sum is sound. Both of its plants are still caught |
| `forget_succeeds_after_another_node_only_once_…` | Yes. It demanded a success that could lose a log | Stricter, and it still ends with a success. It fails if a node that has been back counts as copied |
| The audit's `forget` | Outdated. The command now asks to be run again | It was not: only the first run gives flows up, and that answer went unjudged. Put back, but no audit was run |
| `forget_misses_events_…` | | It had been put back, and demands the exact count |
| `a_whole_old_log_has_no_gap_for_the_further_shards…` and `only_the_shards_of_the_cluster…` | | They had been put back, with one subscriber and with no plan. Both now need the log on two disks |
| The judge of mixed traffic, for `TunnelTaken` | | It had been put back, and accepts that only for a tunnel |
| `realms/mod.rs`, `explain.rs`, `migration.rs`, `partitions.rs` and `peer.rs`, which are shorter than in 0.2.0 | | Yes. Each gave a helper to a shared file, with the same body. No assertion went |
| `etcd_members/raft.rs`, likewise | | Yes. It leaves out fields that have their defaults |

Each test of the founding's fixes was seen to fail with its fix taken out, but for those of the model and `a_later_log_follows_only_…`. Six of those bugs are now planted, as `variants/broken/etcd-*`, since `577b8b0d` was later undone. So is `etcd-relay-after-a-lost-syn`.
In a lab, `four_of_five_voters_…`, `a_lost_syn_…` and `no_rollback_is_made_to_a_version_…` failed too, each for its own reason. The relay's test for two followers was not tried.

### The last changes, up to `11c73fc3`

Read, and not run, by a check that wrote none of them.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `expect_no_session_lost`, in `ed829400` | Yes. It looked for a stall before the node's line, though the router may have given up a detection time earlier | Yes. Each loss still gets one window of the same length, and only an expiry of that very session moves it. A stall after the router's expiry now excuses nothing |
| The lab's pumps and routers have real-time priority, in the same commit | Yes. The test's own flood made them a slow network | The verdicts are. **The flood on rings is lighter**: [62,000 to 72,000 frames a second at its peak, where it had 84,000 to 123,000](bugs/lab-floods-starve-the-labs-own-hardware.md#cost). That is five times the quota, and its plant is still caught. Nodes get no more priority |
| `neighbour delete` in `floods` | Yes. `flush` could delete two entries | Yes. The router must still resolve the node anew |
| `events_are_written_once_…`, and `forget_misses_a_log_that_a_blackout_ended…` | Yes, in setting the fault up | Yes. No assertion changed. The second now leaves etcd running, and still ends every node at once |
| `no_identification_repeats_after_its_run_is_undone`, which was an expected failure | Its owner never recovered the shard, and only that undoes a batch | Yes. The simulator's `may_trust_undone_run` is gone too |
| `a_version_of_format_14_keeps_its_rest_through_a_restore` | Outdated. It pinned a refusal | Stricter: the rollback must bring the exact settings back |
| The simulator's inbound share, in `d9fec4c4` | Outdated. The share is now of `flows.max` | It excuses refusals earlier in a table with a log, as the new rule has them |

### Read by the independent tests of the last fixes

| Test | Is the new one as strict? |
|---|---|
| The simulator's spy, which [drops bulk packets that have a grace](bugs/sim-bulk-flows-get-a-grace.md) | The judge is, but **it sees less**. Those packets are neither recorded nor bounded, so bulk runs cannot notice a wrong grace. Only the other runs can |
| `flows_that_come_and_go_while_the_routers_seem_lost_fill_no_quota` | **No.** It now has the routers return before it checks its silent flow. What it no longer demands is `open_bug_a_stream_goes_on_when_its_router_returns_in_part` |
| `a_version_of_format_14_keeps_its_rest_through_a_restore` | It no longer covered a rest that is lost. Put back, as `no_rollback_is_made_to_a_version_whose_rest_is_lost` |
| The tests of the log that changed with `876e3beb` and `edffeedd` | Yes |

## The changes since `dbe260c5`

Read, and not run, by a check that wrote none of them, up to `ff0b3557`. The tables describe the tests as they were read.

**Three changes to the rigs altered tests whose text stayed the same.** `live_flows()` leaves sleepers out. The engines of the test network begin in format 16, where the NAT's began in 14. And `Pair::take_over` is a planned move, after which nothing sleeps.

| Weaker | Was the old one wrong? | What can now go unnoticed | Remedy |
|---|---|---|---|
| `a_router_that_keeps_failing_…` | Only at 13 days | It looks after 303 s, where it looked after 301.5. So three cuts of 0.5 s, far apart, may be given back | 100 s between those cuts again |
| `live_flows() == 0` in `outages` and `partial_outages` | It meant *gone*, and now means *gone or asleep* | A killed flow that only sleeps, or a sleep that never ends. `sleep` covers some of that | Also count the sleepers, a timeout after the fault |
| `an_open_port_is_not_kept_on_suspicion_before_the_upgrade_…`, `they_know_it_too_under_steering_…` | No | Both run only in format 16. `histories` and most of the NAT's tests do too, though every upgraded cluster runs 15 for a time | Run both formats |
| The simulator's `sweep` | Yes, for sleepers | Resting ports count as three, however many there are | Bound their true number too |
| The simulator's judge of a late subscriber | Outdated | By the new promise any break or failover excuses a timeout. But so does a node's own word that a shard has stopped, true or not. The far end's limit is unchanged | Ask for an injected fault, as for the other cuts |
| The simulator's `--outages` | Outdated | In format 15 nothing bounds an idle flow while outages go on, as the promise now has it. In 16 it must be asleep at the old moment | |
| The bench's judge of `expired` | Yes. Breaks add up, and its own stall is an outage | It sends none after losses or lags that add up to 0.5 s, so a generator that is often 100 ms behind tries few | Read `hostile_sent` with each result |
| The rig's `inbound` and `outbound`, and `hostile::no_run_of_segments_…` | Outdated | A SYN-ACK that leaves as a bare acknowledgement counts as refused, and may change its record in any way. Only `tcp_challenges` limits which may | Compare with the record that the bare segment gives |
| The mixed judge, once whole packets get new identifications | Outdated | Any identification in the quote of a hairpinned error | Accept only the one that the first leg left with |
| Calm labs | No | Each warning with "over 300", such as that of crowded nodes. With timeouts of seconds, `forged_and_replayed_messages_…` misses a replay that silences a peer briefly | Match only the timers' warning; give that test strict timers |
| `old_logs` | Outdated for old logs | Every sample gets `--shards`, even one that states its count | Leave it out there |
| The tests of `flow_copies.rs` | They went with their code | The bound on flows that peers keep in memory in format 15 | |
| `security`'s foreign heartbeat | The warning is gone | Nothing else: its counter is still checked | |

| The promise changed | The new test |
|---|---|
| A blackout from which a member does not return takes an operator | Exact for that. The model's searches of founding and eight plants went with the code. **`keel resume-etcd` has no model**, only lab tests, unit tests and plants |
| A log that does not state its shards needs the operator's count | Exact: without it there is a gap. The tests of inference went with it |
| An inexact RST from outside shortens no timeout | Exact, from both sides |
| Expected failures that became tests of limits: five handshakes, two disks that go back, a wrong word that nodes are off, calendars that drift together, both of an owner's plans wrong | They pin what happens, and mend nothing. The last has a new test for either plan alone |
| The two expected failures for routers that only seem lost, and `flows-expire-on-starved-nodes` | Tests of detection and of the engine alone. Nothing plays them from end to end |

| As strict, or stricter | Why |
|---|---|
| `expect_grace`, and the rest of `protocol/outages` | The far end passes just before the old moment and is refused just after it, and the record must then go. Weeks of outage are tried with and without a backup |
| `sleepers()` for flows that are kept | The same numbers, and they are compared with the marks and the backup |
| The simulator's spy, and its balance of packets | The spy no longer drops packets that have a grace |
| `kept_copies`, the I/O thread's test, and `a_retired_address_…` | One try, where they had several. A throttle slows the copy in place of long rounds, so **the first's workload is another** |
| `takeover_time`, `two_releases`, `tcp_former`, `tcp_forger`, `disk_tests`, `calendars`, `clusters` | They gained assertions |
| The plants that were aimed anew, of rule 9 and of parking | Each is the same mistake in the new code. None was run |

## The changes since `7c65e6b0`

Read, and not run, by a check that wrote none of them, up to `5dba0b83`. The tables describe the tests as they were read.

| Weaker | Was the old one wrong? | What can now go unnoticed | Remedy |
|---|---|---|---|
| `overload`'s `refusing_ends_with_a_surge_…` | No | Its stall comes after 2.3 s, when the overload is over. It came after 2.1 s, within the trial. There any backlog now ends `is_trial`, so every new flow is refused while it drains, and the old timing would fail | Let a backlog that drains leave the trial alone, and go back to 2.1 s |
| `overload`'s `refusing_ends_with_the_load_in_spite_of_stalls` | No | The rounds of a stall had to be `Bearable`. They may now be `Behind`, which caps subscribers, and the first ones are | Assert the load again, or state this as a cost |
| `overload`'s `while_a_surge_lasts_…` | No | That refusing lasts until the trial at 2 s, and that the trial bears 10 ms of backlog | Look before and after each moment again |
| `fast_path`'s `General` | Outdated, since flows now change places | It shares the NAT's `TURNS`, where it took packets as they came, and `protocol/kinds` has a table of its own. A table that let a segment pass its flow's FIN would pass both | Assert that all TCP kinds of a side have one turn, or compare each flow with packets that are sent singly |
| The bench's judge of `expired`, with slices on separate machines | Yes. An outage of a shard counts for all its addresses | Losses in one shard that are under 50 ms apart for 0.5 s stop its probes for a timeout, though the shard serves. That takes about 20 a second, and no least number of probes is required | Require that most packets of that time were lost, or a least `hostile_sent` |
| The audit's `may_have_woken` | Yes. An error of 1.08 ms was seen | It allows 5 ms, where it allowed 1, and nothing derives the 5. It only excuses a second opening during a fault, after a whole timeout of silence | 2 ms, or a derivation |

| The required behaviour changed | The new test |
|---|---|
| A node that alone is slow stands aside | The simulator requires an eviction, and only of a slow node. The lab's old test slows two nodes of three. Its new one runs only with the default timers |
| A router is followed as soon as BFD proves it | The forger gets trials, but never the live discriminator or the next hop. One that answers BFD now draws the output during a short dip, and a test pins that |
| A sleeping tunnel does not give way; a full table takes an address's counters; `resend` fails for nodes that were forgotten together | Each asserts the opposite as exactly |
| Every queue sheds the same part | The unit test no longer asks that fresh input be spared |
| NetFlow's two new fields, and etcd's default heartbeat | The same checks, with other numbers |

| As strict, or stricter | Why |
|---|---|
| `keel-worker/tests/floods`, and NAT64's full table | Four expected failures became tests, with the same bodies |
| `histories`, `together`, and the simulator's bulk, mixed, plain and service judges, its spy and its rightful cuts | They lost excuses, or gained checks |
| The models, the other lab tests, `claimants`, `bad_paths`, `storm`, `parking` and the other unit tests of `overload` | They gained cases, or follow new types. The test of `ahead.rs` went with its code |
| The plants that were aimed anew | Each line that they name is in the code. None was run. `gate-keeps-stale-buffer` is now only a leak, and `fast-path-earlier-batch` reaches only copies, beside a new plant for frames |

The same reading found no sequence that breaks rules 1, 10 or 21 or a flow's order in the burst, the gate, parking, the egress or the sending rings, and none that breaks rules 5 or 6 in the pooled failovers or the outbox. It did not cover the drivers for DPDK and AF_XDP.

Three of those were then made strict again. The stall is back at 2.1 s, and a trial now outlasts a backlog that drains. Letting it outlast the first round of any backlog failed a test of surges, so that round must be a stall's. The NAT's turns have their assertion, and the audit allows 2 ms.
The other two tests of overload, and the judge on separate machines, are as described.

## The changes since `99f03f1a`

Read, and not run, by a check that wrote none of them, up to `e7722adc`. No fault test was found to have a lighter load or a second try, and no new test to assert nothing.

| Weaker | Was the old one wrong? | What can now go unnoticed | Remedy |
|---|---|---|---|
| `together` keeps its customers by shard | No. Six seeds of 100 met [an open bug](bugs/a-session-stays-in-its-old-shard.md) | That bug, which has no test that is expected to fail | Write that test, and take the shard out of the key with the fix |
| `together`'s story ends the untranslated flows of a subscriber that changes shard | They are a stated limit | What becomes of those flows | Judge that they are gone |
| `together`'s judge of sleep | Yes. A former connection can be alive at a fault | A closed flow that sleeps without cause, if it had such a connection | |
| `together`'s other new excuses: a tunnel that is taken from either side, a wait for a fixed port, and a minute more for the tables to empty | Outdated by 1:1 NAT, layouts and the gateway for FTP | A record of any kind that outlasts its timeout by under a minute, at a story's end | Allow the minute only where the gateway was on |
| `consecutive_subscribers_cover_every_address_evenly` | Outdated with lanes | With lanes an address may have 38 to 42 subscribers. Without them it is still 39 to 41 | |
| The stories of `together` and of the simulator | No | They have new actions, and two thirds have lanes, so a seed no longer tells the story that it did | Run the planted bugs again |

| The required behaviour changed | The new test |
|---|---|
| A subscriber whose connection is gone is sent a reset | The simulator and the fuzzer judge it exactly. The bench and the audit at first let any bare reset pass. The audit now fails one for a live flow, and the bench one for a flow that it still probes at the end |
| A subscriber may take the port of its own closed connection without a rest | `together` asks that it can get no further block. The bench knows a subscriber only by eight bits there, so it would miss one such mistake in 256 |
| Inbound flows that never became exchanges make room whenever a caller is refused | `room_is_made_once_and_only_after_a_flood` went with its code. It asserted that 99 refusals a second end nothing, and now one is enough. A new lab test has exchanges outlast a flood |
| Without `Event-Timestamp`, the last second of a session is not proved | Exact. The lab's sessions are a second longer |
| A copy may be two batches ahead, and not four | Exact, with 6 for 8 |
| A worker's shards are one stretch | `hot_workers`, `stalls` and the audit choose them so, with the same checks |
| A file whose `nat.placement.lanes` differs is not refused | The test asserts that the node takes the cluster's |

| As strict, or stricter | Why |
|---|---|
| `overload`'s two tests that the last section left weaker | They are exact again |
| The placement's national test, `pools` and the samples of format 15 | The first two run with lanes and without, to the same limits. The samples are unchanged |
| `fast_path`, `fast_path_kinds`, `protocol/kinds`, `floods/deficit`, the simulator's spy, and the tests of sessions | They gained cases, or lost an excuse |
| The plants that were aimed anew | Each is the same mistake, except that `parking-verdict-for-the-oldest` now swaps the oldest and the newest. None was run |
| The bench | It reads its rings whole, and its cards deal by lane as the node sets them up. `--one-owner` is off unless it is asked for |

The same reading found these in the product, the bench and the manual. None was released.

| Find | Outcome |
|---|---|
| A flood at one deterministic or 1:1 address lifted every blackhole | Fixed |
| With lanes, a checkpoint in the log of blocks would have taken about 26 KB for a /16 with IPv6, or 220 MB a day | Fixed |
| After one RADIUS stamp from the future, no Stop at that address ended anything | Fixed |
| A late RADIUS report ended the next customer's PCP mappings | Fixed |
| After the calendar was set back, a collector got the same hour over and over | Fixed |
| `keel edit remove-forward` succeeded for a port within a range, and left it open | It is refused |
| The bench gave the nodes rings of up to four times the default | Taken out |
| A file from before lanes founds a cluster with lanes, where its forwards are misplaced | A step of the upgrade says so |
| The promises left out resets, the ports of closed connections, and the new rule for floods | They are stated |
| A subscriber that changes shard leaves its RADIUS session and its untranslated flows behind | Stated, and **not fixed** |

Promises 2 and 3 are weaker than they were by the two exceptions above: ports of closed connections, and room for callers without a flood. No other promise, limit or step of an upgrade was found to be lost from the manual.
Nothing was found that lets a packet out before its state is on two nodes, or that changes what format 15 sends or stores. The reading did not cover the drivers for DPDK and AF_XDP in depth, the API's TLS, or the MIB.

## The changes from `a0e5af6f` to `4d804a9e`

By a check that wrote none of them. It read every hunk that removes a line of a test, a judge or a planted bug, and ran what it changed. It found no bug of the product, and no fault test with a lighter load or a second try.

| Weaker | Was the old one wrong? | What was done |
|---|---|---|
| `drop_counts` allowed 8% and 50% | Yes. The sampling is now random, and that is five of its standard deviations. But the allowance also hid any error of the table | The table is held to the drops that were sampled: exactly for a prefix, and within the old 2% among a million addresses |
| `pieces_wait_two_seconds…` flooded from many senders, and not from one | No longer. It passes again since distant fragments of one sender are joined | It is as it was, and the flood from many senders is a second test |
| The upgrade's `fewest_converted` of 0 asserted nothing | Yes. Format 17 rewrites no record | It asserts that none is converted. So only `make test-upgrade` converts records on real nodes |
| `a_heartbeat_with_every_list_full…` left `excused` empty | No. Format 16 still sends it, and nothing showed that such a heartbeat fits | It runs in both formats. Both fit |
| `a_shards_clock_that_has_lost_hours…`, an older test, passed if every answer was `gap` | | It asks for answers while the clock was right |
| `the_next_start_ends_what_a_stop…` moves the shard after its wait, and not before | By reading, yes. A new owner can now place that flow, so the old order leaves nothing in doubt | Left |
| `sessions_outlast_the_moves…` allows a warning in its second round | Yes. The warning is new, and true | Left. It does not require the warning |

**The new excuses of `together`.** Each was switched off in turn, and the 300 usual stories were run.

| Excuse | Stories that fail without it | Verdict |
|---|---:|---|
| A removed forward's port rests from the next customer | 3 | Needed, and the manual says so. It covers only that forward, for one rest. The judge takes either answer, so it would not notice if the port did not rest |
| An FTP server's call is in its subscriber's quota (`payer`) | 143 | No excuse: the manual counts it so. The call now needs no room, which is stricter |
| A caller's SYN may wait beside an open flow | 18 | Needed |
| An FTP command is left alone if the rules may bar the call | 13 | Needed. It is enough that the rules bar one address that could be drawn. An edited command must be let in, which is new |
| The same while a fixed port waits; a sleeping former connection | 0 | The first came from further seeds. Both are narrow, by reading |
| A call beside another flow in a small table; a TFTP request whose timeout has changed | 0 | Left. **Nothing here shows that they are needed** |

| As strict | Why |
|---|---|
| The bench's rule for expired flows | Stricter. It sends every packet that it sent before, and those of flows that had ended two seconds before an outage. Outages in a row still add up |
| `an_excluded_address_that_an_earlier_release_let_go_comes_back` | It is exact. The routes that it expects have changed, since those of 0.3.0 are kept |
| `rule-09-allowance-is-no-outage` | The allowance is now taken off a flow's age, and the plant leaves that out. It names a test of the same early expiry. It was not run, nor were the other plants that were aimed anew |
| The deleted `such_a_tunnel_that_an_earlier_release_opened…` and `an_upgrade_ends_the_flows_in_a_block…` | Only format 14 made such records. A running 0.3.0 can hold one while its cluster writes 15 or is converting, and its `keel upgrade finish` ends them. Until then 15 is in use, which `Formats::check` refuses, and a migration keeps no flow |
| The other tests of format 15, and the plant `etcd-note-not-held` | They went with their code. Two that ran only in format 15 now run in the newest |
| The two tests of notes that a backup missed | They run in format 16, which alone has such messages. Format 17 has a test of its own |
| `finds_what_an_ordered_set_would…` | It went with the search that it tested. The lists that replace that have a property test |
| `flows_expire_exactly…`; PCP's result codes; FTP against the rules; pieces out of order; who had an address; the room in `keel init` | The required behaviour changed, and each is as exact. The first expects 300 ms more, within the same 20 ms |
| The tests of third copies for a node that stands aside, and of spread probes | Each was newer than 0.3.0, and was replaced when its behaviour was |
| `forget_succeeds_after_another_node…`; a wide delegated prefix; `together` on TFTP's older requests, and on an invitation that outlasts a forward | The required behaviour changed. `forget` must still fail twice, and the judge now requires those calls to get in |
| The simulator's judges | They lost the excuses of format 15. A caller's waiting SYNs count towards its share, as in the product |
