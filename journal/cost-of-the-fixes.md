# What the fixes since 0.2.0 cost

They were measured together, not one by one.

## Instructions

`make count` went from 1,868 to 1,879 instructions a packet (+0.6%). Before the last fixes, a new UDP flow took 3.9% more, a new TCP flow 1.8% more, and the fast path the same.
NAT64's fast path takes about 7% more.

With the later fixes it is 1,890 (+1.2%). At `fde44ce2`, a new UDP flow takes 4.9% more than in 0.2.0, a new TCP flow 3.2%, a close 3.8 to 4.7% and an expiry 3.3%. The fast path is still the same.

## A failover under load

`keel-lab bench` ran `harborline-failover.toml` with `--nodes 4 --wire memif --pace 0.6`, on 32 otherwise idle cores of an AMD EPYC. The two builds took turns.
The newer lacked the last few fixes, to `keel forget`, to rollbacks and to the flows that a suspected partition keeps.

| Run | Missed limits | Packets/s/core | Loss, % | p99, ms | Longest outage, ms |
|---|---|---|---|---|---|
| 0.2.0 | None | 670,897 | 0 | 0.679 | 30 |
| Newer | None | 683,364 | 0.00061 | 0.659 | 31 |
| 0.2.0 | None | 684,684 | 0 | 0.519 | 28 |
| Newer | None | 686,478 | 0 | 0.667 | 24 |
| 0.2.0 | Loss, refused flows | 677,020 | 0.00495 | 0.751 | 65 |
| Newer | None | 681,523 | 0 | 0.499 | 27 |

No run had a breach. The medians differ by less than 0.2.0's own runs do. Memory rose by 1%, from 4,462–4,465 MB to 4,504–4,518 MB.
Three runs each cannot show that either misses its limits less often.

## A zone's loss

These are the runs behind [the manual's figures](../docs/reference/scale.md#the-loss-of-a-site), by its command. The builds took turns. The newer had the fixes up to `f689b7e3`, and that of [the first scrape](bugs/cluster-first-scrape-causes-a-failover.md).

| Outages of each run, ms | Two copies | Three copies |
|---|---|---|
| 0.2.0 | 61, 59, 49; 58, 60, 51; 48, 36, 38 | 67, 110, 62; 71, 48, 64; 54, 64, 54 |
| Newer | 34, 52, 53; 35, 55, 49; 30, 55, 40 | 66, 68, 73; 64, 67, 71; 67, 63, 64 |

None was void, or had a breach or a failover with no fault. 0.2.0's first run with three copies refused too many flows, and was the one that waited most for its host.
So 0.2.0 met 300 ms too, at this load. Its earlier 563 ms was in a void run at two and a half times the load, which was not tried again.

## At `c8a1444d`

By `make count`, against 0.2.0's record, with all fixes up to there together: harborline's average packet +2.2%, a live flow's packet +0.1% at most, a new TCP flow +9.0%, a new UDP flow +13.2%, and a close or an expiry +3 to 5%.

## At `7359f443`

The same failover under load as above, with the builds taking turns on 32 cores. The host was less quiet: its guest's CPUs waited 34 to 131 s in each run.
**Every run of both builds missed the limits on loss, p99 and refused flows.** None had a breach, an unjudged flow or a flow with three probes dropped.

| Run | Packets/s/core | Loss, % | Refused, % | p99, ms | Longest outage, ms | MB |
|---|---|---|---|---|---|---|
| 0.2.0 | 662,738 | 0.030 | 2.9 | 2.4 | 92 | 4,506 |
| Newer | 637,597 | 0.006 | 2.1 | 2.1 | 80 | 4,589 |
| 0.2.0 | 656,167 | 0.008 | 1.6 | 2.1 | 92 | 4,498 |
| Newer | 632,598 | 0.086 | 3.4 | 2.9 | 148 | 4,557 |
| 0.2.0 | 656,736 | 0.024 | 0.9 | 2.5 | 79 | 4,500 |
| Newer | 639,200 | 0.025 | 1.1 | 2.1 | 186 | 4,548 |

The fixes cost 2.9% of the packets for each core, which is more than the runs differ by, and 1.3% in memory. Two of the newer build's outages were longer than any of 0.2.0's, and were not traced.
Listing 6.5 million flows took 1.5 to 2.5 s, where it took 0.9 to 1.1.
