# A fifth review: the fixes of 0.2.0, and the tests that they changed

An independent check, by someone who wrote none of those fixes. Each was read, and then tried with ordinary traffic and single faults, on a lab unless it says otherwise.
The case that first showed each of the nine faults was run again, and all are mended.

## What was found

| Finding | Remedy |
|---|---|
| A record that an outage has spared has its alarm at the end of its grace, and only an *earlier* deadline moved an alarm. So a connection that was reset or ended in its grace kept its record and its port for up to two hours | An update of a record whose deadline has passed sets the alarm again. `a_connection_that_ends_in_its_grace_does_not_keep_the_rest_of_it` failed before |
| `keel policy show` printed `rules = []`. A first `[[firewall.rules]]`, written as the manual has it, then failed with "duplicate key" | Empty lists of tables are left out. Two lab tests that read the empty list follow that, and demand the same |
| After a migration, the file that 0.1.0 last applied is refused once it is edited, since 0.1.0 kept no note of it | That is safe. The changelog says what to do |
| The only test of *when* a silent subscriber's flow is reviewed went with the defence against sweeps, though the rule stays for flows that the outside opens. A review after a quarter of a timeout passed all the NAT's other tests | `a_peer_prolongs_its_flow_for_half_a_timeout_of_silence_however_short_room_is` |

No flow was lost, and no answer was wrong.

## What was tried

| Fix | Attempt | Result |
|---|---|---|
| Outages | Faults of three timeouts: two and two, also with `direct` steering, three copies, zones, and shared ports with a crash 3 s after the mend; one of two nodes paused, or killed; all paused; one cut off, and no inside router, each under both kinds of steering. Each had 48 two-way UDP flows, 48 streams from outside and 48 TCP connections | Every mapping, stream and byte was kept. `keel who` named each holder for a time in the outage, and every flow expired once idle. With no router, 0.1.0 changed all 48 mappings |
| `keel who` | Three clusters in turn on one folder, the first of 0.1.0, with other pools, shards, blocks and nodes. Each port was asked for at its own time, in the other clusters' times and between them, live and with `--archive` | 36 of 36 were named, and nobody wrongly. One node's folder alone, or a time between two clusters, gives a gap. So does a tolerance of 300 s, which also reached into the future; most of those answers name no proven holder |
| TCP's ends | 21 ways for Linux to close, abort or vanish, by either end, 12 times each: with unread data, a full window, data after a FIN, and so on | No flow stayed open |
| Reused ports | One pair of ports, 12 times after each of a reboot, two reboots, an abort and a close | None waited for a retransmission |
| DNS | 300 queries a second for 35 s with a crash, with own and with shared ports; 40 a second within 16 blocks and 1,024 flows; 9,000 queries by TCP | At most two were lost in a run, and new connections opened |
| Inbound rules | By address, by port and with an exception, against UDP, fragments, TCP and hairpins, under both open kinds of filtering | All as docs/firewall.md says |
| Fragments | 3,000 datagrams of 20 subscribers on one address, while two nodes crashed in turn | No identification was repeated, and none was damaged |
| Sweeps | By reading, and the streams from outside above | Nothing |
| `keel apply` | Two operators' files, one file twice, a pipe, a node's own file, and a version yet to come | Each stale one was refused |
| The file | 25 variants as people save or type them, through `keel check-config` | 18 gave the same output. Seven that are not valid TOML, or lack a value, were refused |
| `keel init`, `status` | From 100 to 20 million subscribers, and bad numbers. No outside router, and one, two and three nodes dead | The sizes follow. The exit statuses were 3, 0, 3 and 1 |
| Migration | A running cluster of 0.1.0 whose rules, timeouts and pool had changed, with addresses released. It was tried too early, with a node missing, unconfirmed and twice | Each early try changed nothing. The policy was kept, and `keel who` named 20 of 20 |

## The tests that changed

Every `#[test]` of `ae6bd44` was compared with its namesake, and those that differ or are gone were read, with the judges' changes.

| Change | Verdict |
|---|---|
| TCP's, listed in [0059](0059-shutting-a-replaced-connection.md) | As strict of the new verdicts. Each that now expects a drop also shows which connection goes on. The two that are marked weaker are so by the new rules, and by no more |
| The sweeps', listed in [0060](0060-a-plain-rule-for-sweeps.md) | Stricter, since a sweep may now keep no query at all, but for the one above |
| Expected failures that became tests of limits | Each pins the safe behaviour with the same inputs. Two allow a second where 580 and 650 ms were measured, as their names say |
| `the_lighter_side_stays_out_though_a_round_of_heartbeats_is_long` | The old test was wrong: it held by its seed. The seeds repeat after ten. Ranked by id, six of them are done by 400 ms and the last at 430; by the hash, seven, and the last at 440. The new test left two out, and now has all ten |
| A lossy node that no shard needs | Right: that node must stay out, and both time limits stand. But such a seed counted towards the half that must show a takeover by that node. It no longer does |
| The simulator's excuse for outages | It also excuses a timeout after every failover, and goes by the engine's own view of its commits. By reading, only `a_usual_failover_is_no_outage` would catch a grace after each failover, and `--outages` one that never ends |
| The bench's | Only an address that lost packets for half a second, which is rare in a run that passes |
| The audit's | Only the shard that had a gap, or any for a subscriber that no listing has shown |
| The audit's new check of long outages leaves out flows with under 0.3 s to live, a margin that was added after it had failed | Sound. It is the 250 ms that an owner waits for its backup, and one turn. Only a packet in those last moments could have saved such a flow, and any failover may lose that |
| Lab tests that moved from port 53 to 70, or allow the warning about stale files | As strict |
| Planted bugs | One was dropped, with the code that read older notes, and so was half of a test |

## What was not checked

- TCP's ends with loss or delay. The kernel here has no `netem`, and [0058](0058-which-rsts-are-believed.md) has such figures. No system but Linux.
- Any of this under load, or on a wire other than VXLAN.
- `keel init`'s questions on a terminal, and a migration that is interrupted.
- Whether each planted bug is still caught, and whether the moved ones plant just what they did.
- The partition in which both sides stay in the routes. It is one fault and can still expire flows, as [the known limits](../docs/reference/known-limits.md#partitions) say.
