# What a takeover waits behind

Two of three runs of `harborline-failover.toml --nodes 4 --wire memif --warmup 30` at pace 1 had outages of 313 and 305 ms on `dbe260c5`. Nothing was mended here. All runs were on 32 EPYC vCPUs that ran nothing else, with `--seconds 58`.

## The takeover itself is not slow
Six runs of `dbe260c5`, none void, each with under 0.4 s of steal. None had a breach, and all missed p99, loss and refusals. No outage reached 300 ms.

| Run | Map rewritten, ms: kill; pause | Outage, ms: kill | Restart | Pause | Resume | Refused |
|---|---|---|---|---|---|---|
| 1 | 29; 29 | 74 | 39 | 51 | 29 | 1.6% |
| 2 | 42; 29 | 95 | 21 | 24 | 25 | 1.8% |
| 3 | 30; 29 | 116 | 108 | 30 | 0 | 5.9% |
| 4 | 29; 33 | 73 | 31 | 30 | 24 | 1.0% |
| 5 | 30; 29 | 84 | 35 | 44 | 32 | 4.2% |
| 6 | 29; 30 | 114 | 84 | 177 | 62 | 6.3% |

Every peer suspected and confirmed at 25 ms. So the detector and etcd are done by about 30 ms whatever the outage, and a restart, which has no takeover, can cost as much as a kill.

## One survivor stops reading its routers
Three runs had the stage timer at 10 ms, on the tree that brought it. It slows the workers, so their outages are longer.

| Steal, s | Map rewritten, ms | Outage, ms: kill | Restart | Pause | Resume |
|---|---|---|---|---|---|
| 19.5, **void** | 30; 38 | 178 | 74 | 140 | 43 |
| 4.1, **void** | 29; 29 | 254 | 64 | 138 | 19 |
| 0.9 | 30; 28 | 75, 7 s after the kill | 141 | 30 | 40 |

What each survivor took from its routers after the kill in the second, in 100,000 packets/s, for each 10 ms from 20 ms on. Each was sent about 17.

```
15 15 15 16 15 15 15 15 15 15 16 16 15
11  5  5  6  5  4  4  4  5  4  3  3  3
 8  4  7 10 21 16 16 16 15 16 16 16 16
```

That node's rings dropped 205,000 frames, and it discarded 88,000 as late. Each of the four outages over 130 ms at a kill or pause had one such node. The valid run's 141 ms, after the restart, had one too, which dropped 151,000 in rounds of 3 to 5 ms.
No one stage explains it. In the 140 ms after a fault, copying took at most 27 of the three workers' 420 ms, and the longest rounds were ordinary work: the fast path, the cipher, the backup and expiry. With no fault those workers were 86% busy in the first run.

So it is overload, and what makes it an outage is **who pays**. A worker reads its peers first, and while it is behind with them gives the wire a turn only every 20 ms; a turn takes at most 512 frames from each ring (`keel-worker/src/round.rs`).
Its peers still hand it their full share, so its whole deficit falls on the third of the packets that ECMP sends to it. A flow hashed there loses most of its packets, or has them over 10 ms late, until that worker has caught up. That last step is from reading.

## For whoever mends it
- Share the deficit. A worker that is a tenth short should cost every flow a tenth, and not some flows three quarters. More headroom will hide this, but any slow vCPU brings it back.
- The stalls of 48 and 66 ms after a resume were not seen as stalls: in the three timed runs no busy stage held a worker for over 10 ms, though a stall while it polled would have counted as idle. The outages after a resume were 0 to 62 ms. In the timed runs they came 1.4 to 5.4 s after it, with full rings or refusals.
- The report's `trace` now shows this without a special build: `map_rewritten` near 30, and one node's `ring_full_from_routers`.
