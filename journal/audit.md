# An independent check of the promises and the newer features

There were two passes. The five promises held in both. The first found three faults, A to C, which have been answered. The second, at `79c54d1`, found one more, D,
which was open when this was written.

## The first pass
The check was made from the documents alone, without reading the source. It used 15 labs of four nodes. Each carried the load of an earlier
independent check (about 30,000 packets a second where it was measured) while nodes were killed, paused, isolated, cut off and restarted. Three labs (VXLAN, AF_XDP, `direct`
steering) repeated that check of the five promises, with real TCP. In twelve more, numbered packets were sent from both sides and received on ordinary kernel
sockets, and the record was judged afterwards. Each judge was also given a copy of its record with breaches planted in it, and saw all 121. The whole was run
twice with the same outcome, on a busy machine, with a `keel` whose SHA-256 begins `0fc9984cc4ee`. Counts are from the second run. While the check was being
written it gave false alarms of its own: it listened on the wrong links with AF_XDP, cut etcd in one direction only, asked for a pool that Keel rightly refused, and
waited for an empty backlog while still making blocks. One planted breach was too weak. Those were mended; no limit was loosened.

| | Claim | Where | How it was checked | First pass |
|---|---|---|---|---|
| 1 | Output commit | README, guarantees | 243,814 counters against packets delivered, after faults that include a cut and then a kill | held |
| 2 | Survival of mapping and verdict | same | 51,046 UDP flows reached at the end; 2,625 of 2,625 TCP connections; none of 162,513 forgeries passed. In the other labs 50,509 more flows, silent and hairpinned ones too | held |
| 3 | Uniqueness, and ports rest | same | Every packet seen outside, 476,151 of them in the newer labs; 2,196 reuses of a port | held |
| 4 | Order: a new owner is never behind | same | The counters of 1; no packet came twice. The order within an owner cannot be seen from outside | held |
| 5 | Fail closed, and no stale output | same | Two of three nodes paused; every node cut, with 9,074 packets that include hairpins, fragments and ICMP errors | held |
| 6 | Out for at most 300 ms; two copies within 10 s; no failover without a fault | design | The three labs: at worst 76 ms and 1.0 s. The last only in a run's first 3 s | held |
| 7 | A cut-off owner emits nothing | guarantees | Listening on its own links: 304 packets sent after a cut reached it, and none left | held |
| 8 | Endpoint-independent mapping; one address for each subscriber | conformance | 286,079 packets | held |
| 9 | The three kinds of filtering | conformance | None of 50,096 forbidden packets passed; the allowed kinds did | held |
| 10 | Hairpins come from the external end | conformance | 27,295 packets | held |
| 11 | Fragments in any order | conformance | 75,320 datagrams of three shuffled pieces, both ways and hairpinned | held |
| 12 | ICMP errors are translated both ways and hairpinned; "time exceeded" | conformance | 79,887 errors, with their quotes and checksums | held |
| 13 | Every block used is logged, on two disks and at the collector; repeats are alike | logging | Churn with 16-port blocks through eight faults: 82,936 events, no overlap | held |
| 14 | `keel who` names the holder, without any one node, and from archives | logging | 518 questions, most near a fault or with a node down; added and retired addresses too | held |
| 15 | A full backlog refuses only new blocks, and status warns | logging | Collector down through three faults: 900 refused. Every block reached it later, through another kill | held |
| 16 | Applied rules hold, and nodes' files are then ignored | changing | 14 applies during faults; restarts with old and edited files; none of about 78,900 forbidden packets passed | held, see C |
| 17 | A flow keeps its verdict through an apply | changing | New rules: 960 flows. A new bypass: 96. Narrower `subscribers.prefixes`: 96 | **FAILED** for prefixes, see B |
| 18 | `--rejudge` ends just the forbidden flows | changing | With a kill during it; about 15,700 probes | held |
| 19 | Addresses are added, retired, emptied and put back | changing | With kills, pauses and cuts; about 57,900 new flows | held |
| 20 | Applied quotas and timeouts hold | changing, guarantees | 48 subscribers and 240 flows, through a kill; neither early nor 1.6 s late | held |
| 21 | A wrong file or a dry run changes nothing; a node with another pool does not join | changing, example | 12 checks | held |
| 22 | A node without etcd keeps its policy, and status warns | changing | Once. `keel apply` failed and named it, and it caught up afterwards | held |
| 23 | `keel flows kill` ends flows, and UDP opens again | changing | 12 times with a fault before, during or just after, and by address; about 89,900 probes | held |
| 24 | `keel verify` gives no false alarm | checking | 418 runs, most amid faults | held |
| 25 | It finds a difference | checking | One flow damaged in a backup's memory | held |
| 26 | Drain and undrain mend a damaged backup | checking | The same damage | **FAILED**, see A |
| 27 | Key rotation loses no flow; step 4 too soon is refused; the old key stops working; no key is logged | SECURITY | One rotation with three kills, a pause and a cut | held |
| 28 | Shards leave a node that loses a router; nothing moves if all do | wires | 7 losses, two with a kill; twice for all | held |
| 29 | With three copies no flow is lost when two nodes fail | guarantees | Five pairs of faults | held |
| 30 | SIGTERM and drain lose no flow | operating | 6 stops under load, two with a kill; 5 drains with no probing meanwhile | held |
| 31 | `keel explain` names the rule; `keel events` the failed node; `/healthz`, `/readyz` and `/metrics` answer | checking, monitoring | 2, 7 and 2 spot checks | held |
| 32 | Zones, `forget`, `restore-map`, a shard that loses every copy | operating, guarantees | | not checked |
| 33 | TLS, sealed messages, floods of commands, mixed versions | SECURITY | | not checked |
| 34 | MTU and MSS, `pass_protocols`, `block_limit`, `resting_limit`, `keep_days`, hourly `held` events, a failed disk; TCP and ping with shared mappings | conformance, logging | | not checked |
| 35 | BIRD or `keel steer` failing; metrics' values, alerts, `keel top` | steering, monitoring | | not checked |

### A. Draining a damaged backup makes it panic
In a lab of four nodes, open a UDP flow to 198.19.77.78. In the memory of its backup (`/proc/PID/mem`), change one byte wherever that address is found. `keel verify`
names the shard, and advises `keel drain` and `keel undrain`. During the drain the backup dies in `store/index.rs:109`, with "an index has more entries than its table has slots,
and one for every record". Both commands exit with 0, and the second says that the node is not running. That happened three times of three, and in none of four drains
without damage. After a restart the copies agreed, and the flows that were probed had survived.

**Done:** the claim was corrected, and the behaviour was not. The documents now say that the node may stop with an error, which costs a failover and no flow. The error now says that the copy is damaged.

### B. Narrower prefixes cut live flows in one direction
Open flows from 100.72.0.0/16, and apply `subscribers.prefixes = ["100.64.0.0/13"]` without `--rejudge`. `changing.md` says that a flow keeps its verdict. Of 96 flows, none passed
from inside, and all 96 passed from outside. That happened three times of three. `SECURITY.md` does say that such sources are dropped.

**Done:** `keel apply` refuses this without `--rejudge`, and with it ends those flows.

### C. `keel apply` can give up while etcd elects a leader
No promise is broken. Start `keel apply` and at once kill or isolate node 0. In 5 of 12 such tries, over all runs, it failed after 2 s with "cannot use etcd … check that most of its members are
running: etcdserver: leader changed", though two of the three were. A second try always worked.

**Done:** commands try etcd again through an election.

### Two statements that were wrong, and have been changed
The README listed metrics, TLS to etcd and changing the pool as not supported. The runbook said that the shards of a node with no router "will not move by themselves", and they do.

## The second pass
The same 15 labs and six new ones were run once, with a `keel` whose SHA-256 begins `741731966c16`. One check failed: see D. The source was read only to explain that, and to review three tests.
The judges saw all 173 planted breaches.

| Claim | How it was checked | Outcome |
|---|---|---|
| 1 to 31 above | As before, except 26. 251,388 counters; 51,963 UDP flows and 3,229 of 3,229 TCP connections; none of 165,857 forgeries passed. Out for at most 169 ms, two copies within 1.1 s | held |
| A: a damaged backup costs a failover and no flow | This replaces 26. The node stopped with its error, there was one failover, and no shard was lost. After a restart the copies agreed. The damaged flow passed both ways after the drain, the undrain and a kill of its owner | held |
| B: narrower prefixes | The old check, unchanged. Also three refusals that changed nothing, and three with `--rejudge`, with kills and a pause: none of about 14,100 packets of ended flows passed | held |
| C: commands do not give up | Giving up now counts as a failure. 36 of 36 applies and kills of flows worked, six as etcd's leader failed | held |
| Losing a zone loses no flow | A zone of two nodes was killed, paused, cut off and isolated. Copies were in different zones each time | held |
| `forget`; a shard with no copy stays closed; two nodes forward | Both holders of 4 shards were killed. None of about 19,500 packets passed, through both `forget`s and the rest. Then the subscribers were served again. The other 1,002 flows survived | held |
| `restore-map` loses no flow and keeps an applied policy | With etcd's keys deleted, and in a later lab with its disks wiped; then more faults | held |
| `keel status` warns of a wiped etcd | The same | **FAILED**, see D |
| Too big is answered or split; MSS is clamped | Both ways at an MTU of 1400, and 8 TCP connections, through four kills | held |
| Forwarding goes on without etcd | Frozen for over 4 s: 5,113 of 5,113 packets, and 200 new flows. A node killed meanwhile lost no flow | held |
| The demo | `keel-lab demo`, once: no flow lost | held |

### D. After etcd is wiped, `keel status` sometimes says to start a node
`etcd-recovery.md` says that status warns, and that no node should be started until the map is restored. Status instead sometimes fails with "etcd knows no cluster "keel"; check `cluster.name`, or
start a node". It did so in 24 of 140 tries with etcd's disks wiped, and in 36 of 140 with its keys deleted. It asks etcd and a node at once, and believes an empty etcd if that answers first.
No flow was lost. A node that was started then refused to run, and gave the right advice.

### Changes to the project's own tests
These were read, and not run.
- `monitoring`, the unplugged node: it now also requires that the shards leave. It no longer sees the alert end after it has been raised, so in that it is less strict.
- `security`, a port of its own for the refused node: as strict, since the same words of refusal are required.
- `xdp`, the flood: it has the limits of the VXLAN test, which is unchanged, and also requires that BFD stays up. It floods one flow rather than 36 at every node, and does not check that the flooded flow survives.

### Still not checked
Rows 33 and 35. Row 34, but for MTU and MSS. etcd restored from a snapshot, and `restore-map --off`. That a failed node's shards stall without etcd. The README's figures, its `make` commands and the package.
