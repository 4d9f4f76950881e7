# 0261: What a takeover costs

The aim was for `harborline-failover.toml` to pass at pace 1 with one worker a node. **That is missed.** It passes at 0.6, as `dbe260c5` does, and not at 0.8. Nothing between those was tried.

## What was taken out
| Work | Was | Now |
|---|---|---|
| Searching every inherited flow for the addresses of nodes | The stage `round` took 15 to 20% of the survivors' time in the seconds after a takeover | None. The stage stayed at 5 to 6%, in a less optimised build |
| Page faults in the retained log | Thousands for each survivor | A thread replaces what is taken of the touched memory, every 50 ms. The faults were not counted again |
| Expiry and the least rate of a copy, during a backlog | Expiry took a fifth to a third of the longest rounds | They wait for up to 40 ms. One overloaded pair of runs on crowded CPUs lost 8.7% with that and 15% without, which shows little |

**The search** is needed only if some owner may have had flows that are older than an address. A time since the last change proves nothing, because an owner that is cut off from etcd may never have heard of it.
A mark in the log would be exact, but changes what every copy stores. So the nodes ask each other, and stop once all know the same addresses and every shard has been searched for them, twice in a row.
While a node is down and the addresses have changed, or in format 15, each new owner searches as before.

**The copy** cost about 235 ns a record on a Zen 5, on both ends together, by `perf`. Copying and sealing 68 bytes would take about 30. Indexing is 150 of it, and a fifth of that was one prefetch that waits for the page tables.
Prefetching in groups of 4, 16 and 64 gave 244, 252 and 274 ns in the stage `copy` on a slower EPYC, against 225, at different paces. That showed no gain and was left out. Indexing has since come to use the store's bursts of fetches, which was not measured for copies.

## Beside `dbe260c5`
`keel-lab bench harborline-failover.toml --nodes 4 --wire memif --warmup 30 --seconds 58`, by turns on 32 quiet EPYC vCPUs, **one run each**. None was void or had a breach, and none waited for the host for over 0.8 s.

| Pace | Code | Result | p50, ms | p99, ms | Lost, % | Refused, % | Outages, ms | Two copies, s |
|---|---|---|---|---|---|---|---|---|
| 0.6 | `dbe260c5` | passed | 0.20 | 0.86 | 0 | 0 | 44, 22, 24, 25 | 1.3, 1.5 |
| | `f064b512` | passed | 0.11 | 0.60 | 0 | 0 | 22, 0, 22, 0 | 1.3, 1.9 |
| 0.8 | `dbe260c5` | missed | 0.22 | 1.6 | 0.027 | 0.11 | 25, 59, 70, 33 | 1.7, 1.5 |
| | `f064b512` | missed | 0.17 | 1.8 | 0.0035 | 0.33 | 39, 67, 23, 0 | 1.9, 2.3 |
| 1 | `dbe260c5` | missed | 0.28 | 5.9 | 0.67 | 11 | 257, 37, 80, 91 | 2.5, 1.9 |
| | `f064b512` | missed | 0.35 | 8.4 | 0.15 | 11 | 326, 54, 59, 41 | 3.1, 3.7 |

So [the regression](0212-what-the-fixes-cost-a-failover.md) is gone, and less is lost above the knee. But the knee has not moved as far as the packet path has, and the kill at pace 1 still has an outage of over 300 ms, counting packets that are 10 ms late.
At pace 1 the four nodes have a p99 of 2 to 5 ms before any fault, where `dbe260c5` mostly had about 1. That was not traced. Shorter rounds and the order of reads are both suspects.

## Earlier runs
All missed. The first eight had the stage timer, the first order of reads and the old packet path, on the same kind of machine. Their failovers were shortened to 25 s.

| Workload | p99, ms | Lost, % | Refused, % | |
|---|---|---|---|---|
| Failover, at paces 1, 1.2, 1.2 and 1.4 | 8.1, 9.7, 7.6, 7.9 | 2.1, 4.4, 2.0, 2.5 | 24, 49, 41, 53 | They showed [the wire being starved](0260-overload-by-one-signal.md#who-is-read-first) |
| `broadband.toml`, two workers | 676 | 21 | 35 | Void. The vCPUs waited 273 s for the host |
| `hot-pool.toml`, two workers | 20 | 11 | 86 | Void, 167 s |
| `surge.toml`, two workers | 13 | 8.8 | 93 | Void, 116 s |
| `national.toml --scale 0.016 --pace 5`, two workers | 31 | 12 | 23 | Void, 70 s |
| Failover at pace 1, 16 s, on 12 vCPUs of a Zen 5 beside other work | 1.02 | 0.033 | 0.0055 | Outages of 8 to 45 ms |
| A shortened `surge.toml` there, with four nodes and with three | 37, 22 | 26, 11 | 30, 43 | Before the fill was taken at every read, and not repeated since. `dbe260c5` lost 5.1% with four, in a void run |

## What is left
- **Just past the knee, too much is refused.** With `ecmp`, an earlier build delivered 1.98 M packets/s a core at one pace, and 1.54 M at a pace 5% higher, where it refused 45%. `dbe260c5` falls likewise, by 11%.
  New flows stop at a delay of 525 µs, and lumps of expiry or of hand-offs probably reach that well before a worker is full. The aim should follow the time to spare, which a worker that polls does not measure.
- `drop_send_failed` appears round faults, in thousands. A full ring to the routers is no signal of overload.
