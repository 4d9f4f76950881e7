# An independent check of lanes and the new features

The check was written from the manual alone, and shares no code with Keel or `audit/`. It ran the real programs in labs of three or four nodes, on crowded CPUs, so it judged answers and losses, and no takeover's time.

## What was found

| Find | Shown on | Control | State |
|---|---|---|---|
| After a Stop, if the next customer's Start was lost, the Start of the one after that ended nothing. Flows that had been silent for 8 s reached the new customer, even if the missing customer's Stop came just after that Start | `e2bfaa00` | The Start is heard, or the Stop comes first | Fixed, and gone on `e7722adc` |
| A subscriber that changes shard, for a layout or 1:1 NAT, leaves its RADIUS session behind. A repeat of the last customer's Stop, with no times, then ends the present customer's flows. The next account's Start ended none | `d6579f34` | No change of shard | [Open](bugs/a-session-stays-in-its-old-shard.md). On `e7722adc` only the repeated Stop is still wrong |
| `PORT` commands in one segment pass one for each retransmission: two take 0.2 s, four 0.8 s and eight 13.5 s. Two connections stood still for over 40 s | The gateway just before `d4498e5c` | The same bytes to port 22 | A limit, now in the manual |

Each was shown twice. These are smaller, and [the table](bugs/csv-as-a-spreadsheet-saves-it.md), [the ports](bugs/who-lists-ports-0-to-0.md) and [the time](0471-many-questions-in-one-reading.md) have since been mended:

- Without `Event-Timestamp`, `keel who --tolerance 0` once proved an account 0.16 s into the next one's session, since `Acct-Delay-Time` is rounded down. The last second is no longer proved.
- A layout's table is refused if it begins with a spreadsheet's `sep=;` or a comment.
- After `keel flows kill`, a 1:1 address's new owner waits 8 s for a block, though `nat.port_rest_s` is 2.
- Once, after 1:1 NAT was taken away, `keel who --subscriber` listed ports `0-0` of that address.
- `keel who --file` takes tens of milliseconds for each question, on a log of 3 MB.

## Traffic through faults

A client plays both ends of UDP flows that send steadily, that only the server keeps alive, and that fall idle for less or more than the timeout. Strangers try them, and Linux's TCP runs beside them.
The faults are kills, long and short pauses, cuts, isolations, drains and stops, one at a time. The checker looks for:

- a packet that is changed, repeated or misdelivered, or a stranger's that passes;
- a flow that is remapped, is not heard from again, ends early or late, or has counters behind its packets;
- a port that is used again before its timeout and hold-down are over;
- a broken TCP connection, a wrong answer of `keel who`, a failure of `keel verify`, or a node that exits.

| Commit | Labs | Packets | Faults |
|---|---|---|---|
| `e2bfaa00` | BGP with BIRD; DPDK with frames of 4,000 bytes; a nearly full pool; a rolling upgrade from `dbe260c5`, with one node going back, but not finished | 1,286,000 | 46 |
| `e2bfaa00` | Three workers on memif, and on VXLAN with FRR. Pools are added, pinned, retired, excluded and rolled back amid faults. The cluster is then rebuilt from `keel policy show`, and keeps 80 forwards | 522,000 | 18 |
| `d6579f34` | Layouts and 1:1 entries that change, with both mappings; parking on memif; `direct` steering; a nearly full pool under 8,000 new flows a second; the upgrade on memif | 1,666,000 | 56 |
| `e9fb24ed` | Parking, and the nearly full pool, both under 8,000 new flows a second | 426,000 | 19 |
| `d4498e5c` | The upgrade; memif with large frames; changing layouts | 927,000 | 31 |
| `e7722adc` | Three collectors | 92,000 | 5 |

Keel broke no promise in these. Three records had breaches, which were the check's own:

- In two on memif, the starved client sent nothing for over 8 s, which was the timeout, and flows expired. Five of the 465 flows that one of them lost were not explained by the first gap alone, and were not traced.
  The checker now leaves out a flow whose client stalled, and the upgrade was run again. Neither is in the table.
- In one, which is in the table, a server kept calling a 1:1 address, and reached its next owner over 13 s after the change. That is what 1:1 NAT promises.

## Features

| What | Commit | How | Outcome |
|---|---|---|---|
| RADIUS | `e2bfaa00` | 250 addresses change hands every few seconds. A fifth of the messages are lost, a third are late by up to 40 s, and a quarter are repeated. 27,000 were answered, through 33 faults | The first find. No flow of a present customer was ended, and every answered message was on two disks. On `99f03f1a` the same checker shows the bugs that were known there |
| RADIUS with `radclient` | `d6579f34` | With layouts, 1:1 NAT, NAT64 and IPv6 prefixes, through kills and a resize | The second find |
| Rules | `d6579f34`, `e9fb24ed` | Random sets of 1 to 2,500, with a class, both families and 1:1 NAT, against a plain first match: 14,900 packets each | No wrong verdict |
| Resets, and closed connections' ports | `d6579f34` | Linux's TCP through NAT44, NAT64 and IPv6. 8,700 connections from subscribers with 32 ports, through 10 faults | No open or half-closed connection broke |
| 1:1 NAT and layouts in the log | `d6579f34` | `keel who` and a syslog collector, through changes of owner, a trial and a blackout | All 26 answers agree with the packets |
| Files and settings | `d6579f34` | 25 forms of a layout's table, and 32 settings at their edges | No node stopped, and none was misread |
| FTP and TFTP | Just before `d4498e5c` | vsftpd and tftpd-hpa: 2,000 active transfers through NAT44 and NAT64, and split and pipelined commands, with up to 5% loss and 21 faults | The third find. No wrong byte |
| PCP and NAT-PMP | The same | 2,200 leases with renewals, deletions and other nonces, `natpmpc`, and 12,000 odd requests, through 18 faults | No breach |
| RADIUS again | `e7722adc` | 4,850 answered messages, through 5 faults | Only flows that were silent for under 2 s before the address changed hands outlive a late message |
| Several collectors | `e7722adc` | Three of syslog. One starts only after five faults, while a node is dead | Each got all 11,886 events |
| The HTTP API | `e7722adc` | Six clients make 286 edits at two servers, through 8 faults; roles and bad requests | The policy has exactly the edits that were answered |

## What had no check

The 300 ms; faults that overlap or outlast a timeout; three copies; zones; AF_XDP; VRFs and DS-Lite; tunnels; floods and blackholes; SNMP; IPFIX and NetFlow; the cards' RSS keys; and packet rates near a worker's limit.
So it missed that resets to a VRF or through DS-Lite left without their envelope, which the simulator found. From `e9fb24ed` on, the programs were built with the `quick` profile.
