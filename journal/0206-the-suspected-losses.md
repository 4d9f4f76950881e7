# The suspected losses

Four things had been seen on `dbe260c5` or before, and never explained. None of the attempts below found a lost flow.

## Two breaches in a starved run
Their kind had not been kept. To starve a run on purpose, its processes were stopped for 0.1 to 1.2 s at a time, 0.1 to 3 s apart, for 30 s:
`harborline.toml --nodes 4 --wire memif --scale 0.01 --pace 2 --warmup 18 --seconds 25`, on three shared CPUs, one run each.

| Stopped | `dbe260c5`, and its judge | The new expiry, and the mended judge |
|---|---|---|
| The generator alone | **135 leaked** | No breach |
| The generator and all nodes | **148 leaked** | No breach |
| A random half of all processes | **63 leaked** | No breach |
| All nodes, and etcd | No breach | No breach |

No run had another kind of breach, or an unjudged flow. The examples that were looked at were UDP from a flow's own far end, which only `expired` sends.

The judge was at fault. The generator plays the routers, so its stall is an outage to the nodes, and rule 9 then gives flows more time. The judge allowed for an outage only after half a second of *lost* packets.
But a generator that has stalled sends what was due when it resumes, and a packet has a second to arrive: a stall of 1.2 s loses 0.2 s of packets. Nor did the judge add up short breaks, as rule 9 does.
It now takes the time from when a packet was due to when it was really sent as a break, if that is over 100 ms, and adds breaks up. Packets that were sent in time and only came out late still excuse nothing.
Two tests in `keel-load/tests/load/leaks.rs` failed on the old judge, and show that the new one still convicts after a stall of 0.2 s, and after breaks that are far apart.

That the two breaches were such leaks is likely, and cannot be proved. The two columns differ in the nodes as well as in the judge.

## A far end let in 4.2 s late
The audit saw that once, in a lab whose routers and client were starved, with `shard_outages` counted and no gap beyond the client's own stalls. The runs above show just that on `dbe260c5`: stalls of the routers, and far ends let in after their timeout.
So it was probably a promised grace. The audit itself was not run again, and its judge is unchanged.

## `lost_flows` in overloaded runs of a prototype
The prototype was a gate of finished frames, with one label for each batch. It was built again, with the new judge:
`harborline.toml --nodes 3 --wire memif --steering direct --scale 0.5 --warmup 11 --seconds 3 --threads 8`, on 32 quiet EPYC vCPUs.

| Pace | 4 | 4.4 | 4.8 | 5 | 5.4 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| `lost_flows`, all still listed | 48 | 0, and 1 unjudged | 29 | 1 | 0 | 49 | 1 | 13 |

Every example was a probe from inside, of a flow whose probe from outside had passed. `keel explain` found each flow live. Its counter and its time left fitted the owner having passed every try, so they were lost after the gate.

The cause is in the prototype, by reading; it was not run with the fix. For each batch it gave both sides' rings their frames, **and lowered a ring's `stale_at` even if that side had none**. A ring resets that only when it sends, and an empty burst is not sent.
So traffic to the inside left a deadline on the outside's ring, and the next burst there was dropped as stale if it came over a hold later. At the end of a sweep that is just the traffic: controls, which all come from outside, and one try a second from inside.
Overload was needed only to lose a first try. Today's rings set the deadline with a frame (`Senders::queue`), and cannot do this. **Whoever builds that gate must set no deadline for an empty run.**

Our first guess was the judge: that after a lost handshake or disorder its hosts send a probe which a tracker rightly refuses. `keel-load/tests/load/real_nat.rs` runs them against the real NAT with a tenth of the packets lost and a fifth held up, and every flow answers.
The judge was right to fail those runs, though the flows were not lost. Its controls test only one direction, so `silent_flows` is what tells the two apart.

## Flows not heard again
Not reproduced. In the eight starved runs above, and two more with kills and restarts as well, no flow was lost or unjudged, and none had three probes dropped. The sightings were of real TCP, whose backoff the bench does not have, and were tried again later with Linux's own TCP and its default backoff.

| Check | Connections | Faults | Silent or reset at the end |
|---|---|---|---|
| An independent test of 0.3.0 | 4,751 | 38 | 0 |
| 0.4.0 on five nodes, with the timers that ship: kills, pauses, cuts, isolations, stops, and 30% loss | 4,000 | 20, with 14 failovers | 0 |

In the second, each connection had to deliver all its bytes, and then one more each way. Neither starved the nodes, as the sightings did. With no record left of those, and no sign since, the known issues no longer list it.
