# 0390: Every fault on 48 machines

## The questions
[0300](0300-where-the-time-goes.md) left these, and one machine cannot answer them: from 24 nodes its CPUs saturate in a failure, and it cannot lose power.

1. Why did the last build never settle: its machines, or its code?
2. At 60 million packets a second, what do a kill, a lost zone and a destroyed machine cost?
3. Does a rolling upgrade from `dbe260c5` keep every flow at that load?
4. After every machine has lost power, does `keel who` ever give a wrong answer?

## How
`99f03f1a` on 48 virtual machines of 8 vCPUs (EPYC family 25), as in 0300, with `direct` steering and six zones. Each row is one run.
The machines were first screened by 12 s of spinning, and the two that lost most to their hosts were replaced. That screened nothing: steal comes with waking up. An idle cluster lost 0.7 of a core on each machine, and three lost over 40% of the time that they asked for.

| Run | Bare round trip, p50 and p99, ms: before; under load | Probes lost | Delivered, M packets/s | Lost | Refused | Failovers with no fault | The judge |
|---|---|---|---|---|---|---|---|
| `scale-workload each`, with the stage timer | 3.9, 69; 21, 196 | 0.6% | 21.7 of 60 | 36% | 73% | 599 | **1 leaked**; 234,555 flows unjudged |
| `scale-workload upgrade`, `--scale 0.25` | 5.0, 55; 11, 250 | 1.3% | 14.2 of 15 | 5.6% | 6.6% | 899 | No breach; 208,265 of 20 M flows unjudged |

**Both fail.** The unjudged flows were in shards that changed hands while they were listed. A first try of the loss of power was wasted, since a build with the stage timer does not start without its folder.

## The answers
1. **It settled each time**, in under a minute. So the earlier failure was probably the machines'. That is not proved.
2. **Not measured.** The network stalled for longer than the failure timeout's ceiling of 150 ms, so several nodes were failed over in every second, on old code and new alike. No fault can be told from that background. For what they are worth:

   | `kill n13`, 12 survivors | Half, ms | Last, ms |
   |---|---|---|
   | Suspect | 134 | 146 |
   | Confirm | 165 | 322 |
   | Rewrite the map, and serve | 308 | 449 |
   | Two copies | 11,322 | 15,091 |
3. **No judged flow was lost**, at a quarter of the load. The nodes were restarted six seconds apart, whatever the cluster's state, which is harsher than the manual. `keel upgrade finish` converted 9.5 M records.
4. **No wrong answer.** The nodes gave out 3.6 M blocks in 39 s, and then every machine lost power and its unsynced writes. The cluster came back by itself. Of 957 blocks that packets had used, most from the last second, `keel who` proved the right subscriber for 433.
   The other 524 were `gap`, and all were from the last 3.3 s, after the last checkpoint. That was asked of a copy of a fifth of the shards' files, since the live questions took too long.

## Where the time went
Shares of the 96 workers' time in the first run, by the stage timer.

| Seconds of load | Released, M packets/s | Idle | Kernel, to and from peers | Opening | Expiry | Control, cores a node |
|---|---|---|---|---|---|---|
| None | 0 | 94% | 3% | | | 0.11 |
| 20 to 30 | 43 | 27% | 18% | 3% | 2% | 0.34 |
| 50 to 60, after the kill | 36 | 21% | 15% | 10% | 5% | 0.36 |
| 120 to 130 | 20 | 30% | 13% | 14% | 7% | 0.36 |

## What Keel adds to a bad network
None of this is mended.
- **Credit fills the tables.** 6,406 outages of shards gave 794 M records more time. A credited flow does not give way as a sleeper does, so 322 M packets found their table full, and each was answered by ICMP. That is why the rate halves while workers idle.
- **Probes were 116 GB, beside 190 of log.** Most paths looked bad, so most were probed at the full size.
- **Bad machines did not stand aside.** A node does so only while most of its peers are well, and there hardly any were.
- **`keel who --file` reads a shard's files again for each question**: 67 ms each with 3 MB of log, and more for a gap. A thousand questions took over 100 s.

The generator adds its own part: once a shard has moved, its slice's packets cross the tunnels too, 84 GB of them.

## The leak
One of 2.5 M forged segments came out inside: an RST that was 2^30 beyond the window, with the right acknowledgement. It was not reproduced.
By reading, one history allows it. If a SYN is repeated after its connection has opened, an RST that acknowledges that SYN passes whatever its sequence number, as a client in SYN-SENT would need. The generator repeats SYNs, and packets there were up to a second late.
