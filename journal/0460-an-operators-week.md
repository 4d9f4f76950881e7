# 0460: An operator's week, by the manual alone

## The question

A trial of the release `dbe260c5` ended with "pilot it, but do not buy it": failover and upgrades broke nothing, but Keel did not connect to what an ISP runs.
Floods by address, RADIUS, further collectors, the API, SNMP, deterministic NAT and 1:1 NAT have been added since, each with tests by its author. Can they be used from the manual, without the source?

## Method

The trial ran the release build of `aeabb11f`, and read no source. The hosts of `docs/start/deploy.md` were network namespaces, each with its own `/etc` and `/var/lib`, on VXLAN with BIRD.
The units' commands ran as root, without systemd. The CPUs were shared, at a load of 40 to 80 on 32, so the failure timeout was fixed at 150 ms and BFD's detection time was 120 ms.
**The times show only orders of size, and the gaps say nothing about the promise of 300 ms.** Each is from one run.

A hundred subscribers each kept a TCP and a UDP flow to a server that answers with the address and port that it saw. Those answers were the truth for `keel who`. A kill is SIGKILL to a node.

## The week

| Task | At `dbe260c5` | Now |
|---|---|---|
| Upgrade from the last release under traffic, killing an old node and taking a new one back | Passed | 200 flows, none broken or changed. 500 of 500 questions right, in the middle and after |
| Migrate from deterministic NAT, with nftables as the appliance | Impossible | 256 of 256 subscribers kept their address and range. Old connections were reset at once. **Two wrong answers**, below |
| Legal request to an account | By hand | The account is named, through a kill, a repeated Stop, late messages and a change of hands within one block. After Accounting-On it is "not known". One session covers IPv4 and NAT64 |
| A million logins | | Six radclients, 104 s, through a kill. Every one was on two disks or more, and reached rsyslog |
| FreeRADIUS as a proxy | | Works. With its defaults a dead node cost 30 s and all five Starts sent meanwhile; with `response_window = 3`, 7 s and one |
| Abuse notices | Not read | XARF 4, the earlier JSON, ACNS alone and in a mail, and two kinds of Shadowserver's CSV. Gzipped hours gave the same 500 answers; a cut one gives `gap` |
| Three collectors: syslog over TCP, a template over UDP, NetFlow | Refused | Each had all 403 blocks. After all were down and a node was killed, each had all 200 new ones. `nfdump -t` selects. Over TLS, 3,000 of 3,000 flows through a kill |
| Flood at one address, 10,000 packets a second | Blind | `pools --top`, `status`, the metric and `capture` name it, and Prometheus had the alert pending. The blackhole reached BIRD from all three nodes, outlasted a kill, and was undone. Only that address's flows ended |
| Flood at a forward | Locked out | The first caller after it got in within a second |
| HTTP API, by curl over TLS | Impossible | Twelve edits at once, through a kill, all succeeded, and the ten forwards among them worked. Roles and the audit log hold |
| SNMP | Impossible | Walked, also with a read-only key. Traps for a failover, nodes' states and an outage, the last while snmpd was down |
| Sell a static address | Awkward | 1:1 NAT, in 0.4 s, with no flow ended |
| Active FTP, TFTP, NAT-PMP | Failed | Work. A download and a mapping outlasted a kill |
| Add a pool, add a node, forget a dead one | Possible | The same. `keel new-node` got every address right, RADIUS's and IPv6's too |
| Rebuild from `keel policy show`, adding IPv6 | Dead forwards, and new addresses | 51 of 51 forwards tried, and 200 of 200 subscribers on their old address |
| `keel init --ipv6`, from the package, with BGP | No such option | IPv4, IPv6 and NAT64 passed, with no static route |
| A template and `keel apply --json` | Idempotent after one `--force` | The same |
| Routers with BFD at 100 and 300 ms × 3 | 415 and 911 ms | 406 and 917 ms, each with a warning |

The small faults of the first trial are gone: an exclusion beside a pool of one address, the version of the package, the warnings for two nodes and few shards, the 9,600 workers, the missing `keel create`, and the family of a BFD session that is down.
The warning about veth's checksums comes in a new cluster, which is where the guide's reader meets it. One that has carried traffic does not give it.

Still as they were: IPv6 and the shards are fixed for life, nothing shows a subscriber's loss upstream, the help desk's key cannot capture, and each edit leaves a warning about stale files, which is then SNMP's `keelFirstWarning` too.

## What was wrong

| Find | Seen | Control |
|---|---|---|
| `keel who` proved that nobody had a port which the appliance had given out. With blocks of 64 and ranges of 2,016, two ranges share a block, which Keel never uses | 12 of 1,024 flows, and by asking for port 3039 | 20 other ports were right, and with `port_block = 63`, 768 of 768 |
| `keel subscriber` and `keel explain` showed over 900 free blocks for a subscriber that was refused because its fixed range was full | Three subscribers, in two clusters | A subscriber without a layout |
| SIGTERM to all nodes, as a rebuild asks, lost the log's last 0.2 s. `keel who` said `gap` | 91 of 3,208 blocks, and 208 of 2,439 | With traffic taken away 15 s before, 0 of 1,572 |
| Removing the first of 5,000 forwards printed a difference of 10,000 lines | Also with ten | Adding one prints one |
| An excluded address was called released, and free for use elsewhere, while it was still in the pool | Once | |
| A Shadowserver report that a spreadsheet had saved was refused | With semicolons, tabs, moved columns and ten other changes | The report as it is sent, and a plain file with semicolons or tabs |
| `keel who` did not escape a quote in an account's name | In each answer | JSON and syslog's templates |

Of 210 variants of six input files, as people and spreadsheets save them, none was misread. Each gave the same answer or was refused.

The manual lacked the files that a new node needs, `--rejudge` and a fitting `port_block` in a migration, and how to stop a whole cluster. It said that a slow collector draws a warning, but one that was over a million events behind drew none.
It also said that NAT64 drops SCTP without an error.

## Times

| Command | Small | Large |
|---|---|---|
| `status`, `pools`, `subscriber`, `subscribers`, `explain` | 0.1 s | Up to 0.2 s with 410,000 flows and a million sessions |
| `flows`; `flows kill`; `verify` | 0.1 to 2.6 s | 1.9, 4.9 and 2.6 s |
| `apply` | 0.3 s | 0.7 s for 5,000 forwards, and 3.3 s for a table of 65,536 subscribers |
| `edit` | 0.3 s | 0.8 s among 5,000 forwards |
| `who`; by subscriber | 0.1 to 0.5 s | 0.6 and 1.2 s |
| `resend` | | 14 s for a million accounts |
| **`who --file`** | 0.8 s for 20 questions | **46 s for 1,000.** From an archive, 21 s for 500 |

The worst gap was `who --file`, at over 25 ms for each line. A day's report from Shadowserver can have thousands.

## Wrong guesses

- The first 256 questions about the appliance's flows were all answered rightly, which looked like proof. One port in 64 is affected, so that was luck. Reading two pages against each other found it.
- The 20 answers of `gap` after a rebuild looked like lost events. Those were on the disks, and only the last checkpoint was missing. The real loss took a load that ran into the stop.

## Not tried

systemd's units, AF_XDP, DPDK, FRR, VRFs, fencing, overload, growth beyond four nodes, Grafana, the traps for a full pool, and PCP proper, as against NAT-PMP.
`cargo install --git` found the package and compiled 271 crates, but was stopped for want of CPU. No test runs that line.
