# 0600: 48 machines with the default timers

## The questions
One machine cannot answer these: from 24 nodes its CPUs saturate, and its network never stalls.

1. Does an idle cluster of 48 settle with the default timers, now that probes are spread while the timeout is raised? What do the machines' own stalls allow?
2. Are the leaks of [0480](0480-forty-eight-machines-again.md) gone under load, with a judge that says how many expired flows it tried?
3. Does a rolling upgrade from 0.3.0 keep every flow?

## The probes
| Option | |
|---|---|
| Be wary of one path, and not of all | Not built. A node is given up only once the idle paths to its relays are known to be bad too, and those show no loss until they are probed. It would also leave the 4,700 small probes a second |
| Be wary for a short time only | Not built. On a network that always loses a little, a worker is always wary |
| Slow the heartbeats too | Not built. Their interval is in every rule of the detector, and they are a quarter of the datagrams |
| Spread all rounds of probes with the failure timeout | Built, and run below. A timeout of 150 ms makes them three times as long, which is the pace at which 0480's machines settled. Probes that a peer asks for are not slowed, and 16 small and 4 full-size ones always have their turn |
| The same, but [hurry after a loss](0600-hurrying-probes.patch) | Built. It wins back little, since the peers that have seen no loss do not hurry |
| Spread them only for 10 s after a peer was lost and came straight back | **Chosen, after the runs below.** That is the collapse's own sign, and a timeout that is merely raised costs nothing |

We had calculated that spreading would cost a small MTU 100 ms. The simulator showed twice that, which broke the promise of a takeover on every cluster whose timeout is raised. In ms, on 48 nodes with a timeout of 150, over eight seeds:

| Until a node is given up | Not spread | Spread | Full-size ones alone | With hurrying |
|---|---|---|---|---|
| Its MTU is too small | 239 to 265 | 392 to 464 | 289 to 403 | 362 to 485 |
| All its paths are dead | 217 to 286 | 310 to 347 | 210 to 263 | 281 to 345 |

**What it costs** is the second column, but only within 10 s of a stall that outlasted a timeout of over 50 ms. The chosen rule has not run on 48 machines: with no failover it sends what runs 1 and 3 did, and amid failovers what runs 5 and 6 did.

## How
48 virtual machines of 8 vCPUs (Zen 4), not chosen, with two workers, six zones, `direct` steering and an MTU of 9000. Keel's timers are the defaults. Each row is one run, in the order 1, 2, 5, 6, 4, 3. It took 116 core-hours.
The host took half a core from the median machine, and over two from the worst. "Idle" is 120,000 packets a second in all, for 60 s.

| Run | Probes | Load | A machine sent: MB/s, datagrams/s | Bare round trip, ms: p99, worst | Failovers with no fault | Lost | Expired flows tried; withheld | The judge |
|---|---|---|---|---|---|---|---|---|
| 1 | As in 0.3.0 | Idle | 8.8, 11,900 | 22, 112 | 0 | 0 | 2,586; 0 | No breach |
| 2 | Spread | Idle | 4.3, 8,600 | 13, 84 | 0 | 0 | 2,646; 0 | No breach |
| 3 | As in 0.3.0 | Idle | 8.8, 11,900 | 29, 242 | 0 | 0.001% | 2,599; 0 | No breach |
| 4 | Spread | Idle | 4.3, 8,600 | 12, 87 | 0 | 0 | 2,531; 0 | No breach |
| [5](../reports/48-each-3.json) | Spread | 58 M packets/s, 79 M flows; a kill, a zone, a destroyed machine | 42 | 40, 1,065 | 17 | 0.46% | 2,342,476; 124,568 | No breach; **122,492 unjudged**, 546,109 with three probes dropped |
| [6](../reports/48-upgrade-2.json) | An upgrade from 0.3.0 | 30 M, 41 M | 37 | 52, 1,004 | 202 | 0.48% | 3,368,902; 446,023 | No breach, none unjudged |

What a machine sent includes its generator's hellos, probes and bundles. The reports' addresses were replaced, and their traces of each fault left out.

## The answers
1. **It settles, and stays so. But so did the old probes**, on these machines: their idle network lost nothing, so no worker stayed wary, and the collapse of 0480 was not met. The spread halves what an idle machine sends, and the bare network's slowest 1% with it.
2. **No leak in 5.7 million packets of expired flows, and no forged reset in 6.3 million**, through 219 failovers with no fault. Run 5 still fails, on the flows that it could not judge.
3. **Yes.** 38 million flows were listed and 31 million probed afterwards. Each of the first ten restarts cost 0.3 to 4.6 s, amid the old nodes' failovers. Of the other 38, 37 were under 300 ms, and the worst was 340.

## What is left
- **Run 5's losses follow one machine.** The bare round trips from `n17` took 436 ms at the 99th percentile, where the median machine's took under 40. It stood aside three times. The kill cost 281 ms, its restart 320, the zone 3,978, its return 193, and the destroyed machine 7,606.
  A figure covers all until the next fault. That the two long ones are the bad machines' was not shown packet by packet.
- **Its unjudged flows.** For 44,272 the judge's `keel status` said that both holders were out of reach. Both ran, and their logs show no such thing. The shard had been `n17`'s, so its slice asked, and probably only its own node answered.
- **1.9 million packets found a table full** in run 5, with 12 outages of shards. In 0390 that was 322 million.
- **Two copies took 5 to 20 s**, as before.
