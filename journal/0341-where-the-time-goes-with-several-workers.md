# Where the time goes with 1, 4 and 8 workers

## The problem
Four workers carried about three times what one does. About 70% of the loss was put down to passing packets between them. With [lanes](0340-one-placement-for-lanes-and-fixed-addresses.md), what is left?
The aims were that under 2% are passed, that four carry 3.6 times what one does, and that a packet costs at most 12% more with eight.

## How
One virtual machine of 32 vCPUs (EPYC, family 25), with three nodes on memif and `harborline.toml`. `keel` had the stage timer in every run. The lab's cards compute Toeplitz: no physical card was used.

```sh
scripts/workers target/stages/release "1 4 8 8:hash" --steering direct
```

Each worker has 0.31 M packets/s and about 450,000 flows of its own, in rounds of 400 µs. It owns six shards if it is alone, and otherwise two, which flatters the rows `batch` and `release` for several.
With eight, the 24 workers, the generator and the switch take every CPU, and the generator often fell behind. Those runs are **void**.

## Nanoseconds a packet, with `direct`

| Stage | 1 | 4 | 8 | 1, earlier | 4, earlier | 8, void | 8 with a hash, void |
|---|---:|---:|---:|---:|---:|---:|---:|
| round | 25.3 | 27.8 | 31.8 | 32.8 | 34.9 | 40.5 | 67.6 |
| from routers | 16.0 | 23.5 | 25.7 | 20.8 | 26.5 | 30.7 | 53.1 |
| unwrap | 8.3 | 11.1 | 11.9 | 11.8 | 11.3 | 13.3 | 17.4 |
| steer | 9.6 | 10.8 | 9.9 | 11.4 | 12.1 | 12.9 | 23.6 |
| hand-off | 0 | 0.6 | 1.2 | 0 | 0.8 | 1.2 | 34.9 |
| to peers | 4.3 | 9.3 | 9.5 | 6.4 | 9.3 | 10.6 | 10.6 |
| from peers | 8.7 | 9.5 | 12.6 | 9.8 | 12.6 | 14.1 | 14.8 |
| cipher | 20.4 | 26.2 | 31.9 | 31.9 | 29.6 | 37.3 | 38.0 |
| sort | 6.7 | 5.1 | 6.0 | 10.7 | 6.9 | 7.6 | 8.6 |
| classify | 12.7 | 13.6 | 12.9 | 15.7 | 14.7 | 16.4 | 16.9 |
| lookup | 30.9 | 39.0 | 41.3 | 42.2 | 45.1 | 48.5 | 45.3 |
| dispatch | 8.8 | 8.7 | 9.1 | 11.6 | 9.2 | 10.6 | 16.0 |
| fast path | 45.2 | 54.9 | 58.5 | 56.6 | 62.3 | 66.1 | 78.9 |
| opening | 22.6 | 23.0 | 26.7 | 30.6 | 28.5 | 31.9 | 34.8 |
| general | 1.0 | 2.7 | 2.2 | 1.4 | 2.5 | 2.8 | 2.4 |
| expire | 5.0 | 5.9 | 6.6 | 8.3 | 7.3 | 6.8 | 7.0 |
| batch | 15.9 | 11.3 | 11.8 | 19.6 | 12.6 | 15.5 | 15.0 |
| backup | 35.4 | 41.2 | 42.9 | 50.9 | 46.8 | 54.8 | 52.1 |
| settle | 12.2 | 11.5 | 12.5 | 15.2 | 13.4 | 14.2 | 14.0 |
| release | 20.7 | 17.6 | 18.2 | 24.7 | 18.6 | 20.9 | 23.0 |
| to routers | 13.0 | 17.0 | 20.1 | 17.4 | 19.0 | 20.2 | 28.2 |
| **All** | **323** | **370** | **403** | **430** | **424** | **477** | **602** |
| Passed, % | 0 | 0.08 | 0.49 | 0 | 0.09 | 0.46 | 87.4 |
| Waited for the host, s | 0.3 for the three | | | 2.0 for the four | | | |

The other runs, all with a void one for eight:

| Steering | 1 | 8 | 8 with a hash | Passed with lanes, % | Waited for the host, s |
|---|---:|---:|---:|---:|---:|
| `direct` | 373 | 521 | | 0.48 | 13.2 |
| `ecmp` | 454 | 628 | 730 | 0.46 | 4.2 |

## The most that one node carries
A generator on the same machine cannot saturate twelve workers. So one node owns every shard, and the other two back them up:

```sh
keel-lab bench workloads/harborline.toml --nodes 3 --wire memif --steering direct --one-owner --workers W --scale W/4 --pace P --steady --seconds 3 --pin
```

It had `--switch-threads 2 --threads 5` for one worker, and 3 and 15 for four. A run counts with under 0.1% lost and under 1% of new flows refused. Each row is one run, in the order of a bisection. None was void or had a breach.

| Workers | Pace | M packets/s | Lost, % | Refused, % | Counts |
|---|---|---|---|---|---|
| 1 | 2.68 | 2.53 | 0 | 0 | Yes |
| 1 | 3.27 | 3.00 | 0.76 | 3.6 | |
| 1 | 2.96 | 2.79 | 0.41 | 0.45 | |
| 1 | 2.82 | **2.65** | 0 | 0 | Yes |
| 4 | 2.68 | 9.78 | 0.30 | 9.0 | |
| 4 | 2.20 | 8.21 | 0 | 0 | Yes |
| 4 | 2.43 | 9.19 | 0 | 0.25 | Yes |
| 4 | 2.55 | **9.56** | 0 | 0 | Yes |

The vCPUs waited 0.1 s for the host in the runs with one worker, and 6.1 s in those with four.

## What it shows
- **Under 2% are passed**: at most 0.5%, against 87% with a hash.
- **Four carried 3.61 times what one did.** That is one search in steps of 5%, so the truth may be anywhere from 3.4 to 3.8.
- **Eight miss their aim.** In the one series with no void run a packet cost 25% more than with one. One worker alone cost from 323 to 430 ns within ten minutes, so this machine cannot resolve 12%.
- Lanes alone saved 21% of a packet's cost with `direct`, and 14% with `ecmp`, on eight workers. Both comparisons are of void runs.

What grows is the stages that wait for memory or for another core: the rings, the cipher that reads from them, the look-up, the fast path and the backup. They are 72 of the 80 ns. Those that only compute, such as `steer` and `classify`, stay level.
The likely cause is that three nodes' tables, eight times as large, and thirty busy threads share one machine's caches. That is inferred, and was not tested. To tell it from a fault of Keel's, run eight clusters of one worker at once, or one node on each machine.

Each round also looks at the queues to and from every other worker. `round` grew by 6.5 ns, which bounds that at 2%. With 32 workers it may be worth a mask of the queues that have anything.

## Runs that say nothing
On a machine whose other CPUs were compiling, one and two workers cost 330 and 365 ns, then 389 and 315, then 286 and 362. Two with a hash cost 420. Four, which had no CPUs of their own, cost 501 with lanes, in a void run, and 499 with a hash.
