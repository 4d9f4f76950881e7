# 0480: 48 machines, chosen by their stalls

## The questions
[0390](0390-every-fault-on-48-machines.md) could not tell a fault from its background, since the machines stalled for longer than the failure timeout. One machine cannot answer these: from 24 nodes its CPUs saturate in a failure.

1. Can the stalls be avoided? Steal came with waking up. So choose machines by how late they wake, and try keeping their CPUs from halting, as a server without deep C-states does.
2. At 60 million packets a second and 80 million flows, what do a kill, a lost zone, a destroyed machine and a rolling upgrade from `dbe260c5` cost?

## How
As in 0390, with 8 vCPUs, `direct` steering and six zones. More machines were started than needed, and those were kept whose CPUs woke on time from sleeps of 0.3 ms. Each row is one run.

| Run | Code, CPU | Workers; heartbeat and floor, ms | Load | Bare p99, ms: before, under load | M packets/s | Lost | Refused | Failovers with no fault | The judge |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `aeabb11f`, Zen 4 | 2; the defaults | None | | | | | Several a second | Did not settle in eight minutes |
| 2 | The same | 2; 30, 150 | 1 | 42, 377 | 46.7 | 5.4% | 30% | 176 | **178,340 leaked**; 219,699 unjudged |
| [3](../reports/48-each-fifth.json) | The same | 1; 30, 150 | 0.2 | 22, 42 | 11.8 | 0.015% | 0.037% | 3 | No breach |
| 4 | The same | 1; 30, 150 | 0.5 | 43, 211 | 28.5 | 1.6% | 5.1% | 98 | No breach; 213,219 unjudged |
| [5](../reports/48-each-1.json) | `e8724a54`, Zen 5 | 2; 20, 100 | 1 | 38, 119 | 57.8 | 0.76% | 2.4% | 20 | No breach; 993,741 unjudged, and 102,081 with three probes dropped |
| [6](../reports/48-each-2.json) | The same, with six machines replaced | The same | 1 | 32, 30 | 58.6 | 0.097% | 0.50% | 6 | No breach |
| 7 | An upgrade from `dbe260c5`, on those | The same | 0.5 | 32, 221 | 21.1 | 15% | 37% | 1,222 | **32.7 M "lost", 891 counters behind, 1 leaked**; 32,506 unjudged |
| [8](../reports/48-upgrade.json) | The same, with the judge mended | The same | 0.5 | 47, 198 | 29.0 | 2.3% | 5.0% | 481 | **4,139 leaked**; no flow lost or unjudged |

Two starts between the last two failed on mistakes in the scripts. All of it took about 350 core-hours.

## The answers
1. **Only partly.** Keeping the CPUs busy at idle priority made the worst stalls longer, up to 133 ms from 94: the hosts were short of CPU, and not slow to wake it. Choosing machines helps, but their hosts' load changes within minutes.
2. **Every run missed 300 ms somewhere.** The longest loss for each fault, in ms:

   | Run | Kill | Restart | Lost zone | Its return | Destroyed machine |
   |---|---|---|---|---|---|
   | 3 | 329 | 96 | 349 | 99 | 218 |
   | 5 | 305 | 293 | 2,490 | 10,079 | 3,832 |
   | 6 | 346 | 415 | 1,784 | 323 | 217 |

   A figure covers all until the next fault, so it includes the failovers with no fault. In run 6 the nodes' own timelines had the kill's shards taken over after 230 ms, and the zone's after 258 to 332. Suspecting took 150, confirming 6 to 10, and etcd the rest.
   A second after the zone's loss `n37` stalled, and its generator was the latest of all. In run 5, `n34`'s generator was 774 ms late at the 99th percentile.

   The upgrade's first 20 restarts each cost 1 to 3.6 s, amid the old nodes' failovers. Of the other 28, 19 were under 300 ms, and the worst was 3.2 s.

## An idle node is a load
Run 1 had no traffic at all. Started again in the same way, each node sent 15 MB/s in 8,200 datagrams, and twice that at first. The tunnels took over a core for it, the hosts then stole up to four, and each stall kept the others wary.
The bytes are full-size probes of 9,000: a worker that has missed any datagram in 20 s sends 16 every 20 ms. [0273](0273-a-congested-network.md) found that fewer miss a shrunken MTU for over 300 ms. With a heartbeat of 30 ms the same machines settled in under 20 s.
In that second start, the failovers had nearly stopped after half a minute, so the defaults are on the edge there.

**Not mended.** The failure timeout adapts, and was at its ceiling, but heartbeats and probes keep their pace. They could slow down with it.

## The breaches
- **Run 7's lost flows were the judge's.** It worked out each flow's shard from the node's file, which now means lanes, and the old program had made a cluster without them. So it sent 88 bytes of hand-off for each packet, and looked for each flow in the wrong shard's list. With that mended, run 8 lost none.
- **Run 2's leaks** were far ends let in after their timeouts. The nodes counted 513 outages of 288 shards and credited 161 M records, twice all flows. That fits two faults of the whole cluster.
  The second promise makes one of that whenever two nodes were out of reach and return, which the judge cannot see if no packet of that shard was lost. The audit [met the same](0430-the-last-checks-on-labs.md#a-partition-without-beacons).
  The run also had [a real bug of that kind](bugs/lost-notes-make-up-an-outage.md), and its first leak came two seconds after shards began to move back. **Which it was is not shown.** Runs 5 and 6, with that fix and far fewer failovers, had none.
- **Run 8's leaks** were of the same kind. Of the hundred or so that it lists, all but three came in the first 13 s of the upgrade, when nearly all nodes ran the old release. The rest were not examined.
- **One forged RST passed in run 7**, as one did in 0390, with the exact acknowledgement number. The reading there still fits, and is still not reproduced.
