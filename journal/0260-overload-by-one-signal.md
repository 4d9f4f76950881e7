# 0260: Overload control by one signal

## Problem
Overload control had grown a rule for each failed test. It had 55 constants, 21 of them in the poll loop, and made seconds out of milliseconds:

- The allowance was 1.25 times the former *rate* of new flows. A survivor of four inherits 1.33 times, and a restarted node's rate begins at zero. Both were taken for surges, and 27 to 54% of new flows were refused for two seconds after a fault.
- A worker that was behind with its peers read its routers only every 20 ms, so [its whole deficit fell on the flows that entered there](0207-what-a-takeover-waits-behind.md).
- On 48 machines, with round trips of 2 to 5 ms, workers refused 29% of new flows while they were 18% idle: their rounds were long by choice.

## The design
`Overload::on_round(sample) -> Admission` is stated once, at the top of `keel-worker/src/overload.rs`. The round only measures, and obeys.

| Was | Is |
|---|---|
| Peers first, and the wire every 20 ms | After each read of the peers, the wire has as long as that took |
| The wire sheds what is 4 ms late, and hand-offs by four further rules | Every queue sheds the same part, which follows the fill |
| Hand-offs are counted, and their cost predicted (`affordable`, `cut_steep_flood`, `shares_may_suffice`) | A read is worked off in steps of 512. Once it has taken too long, the rest is capped |
| The usual rate is that of the last 1 or 10 s | It is also the usual *mix*: new flows for each packet of a live one |
| A rest of a quarter of a round counts as spare time, and less as none | The share of time between rounds bounds the delay that is gone by |

The 31 tests of `keel-worker/tests/floods` were the acceptance test, with their traffic and limits unchanged. Their three expected failures pass now.

## What was tried, on the clock of those tests
| Attempt | Result |
|---|---|
| A delay threshold alone, to delete `Growth` | Given up on paper. One test needs a heavy subscriber let go at a load of 0.91, in rounds of 23 ms. Another needs waits under 20 ms at 1.02. Only the slope tells them apart |
| `Growth` with no least spread or margin | Rounds that were all alike fitted any line, and trains of 1 ms biased the slope. Others waited 45 to 89 ms |
| The ratio falls with the ring's fill, and not with the delay before that | Surges of long flows lost 0.3 and 2.5% of packets, against limits of 0.01 and 1% |
| The mix is frozen during an overload | A surge's first 800 ms, before any cost shows, left it 1.6 times too high. Admission swung between 33,000 and 4,000 flows a second, and 1.4% was lost. Averaged throughout: 0.9% |
| An aim that doubles every 4 s, in place of a trial | It passed, but a worker whose usual rounds take 1 ms would have refused for 6 s |

The eightfold surge may lose 0.1%. It lost 0.28% once any growing backlog started the pacing. Shedding from seven eighths of the ring and not three quarters, and making the flows that slipped in a debt, together brought that to 0.05%.

**Refusals in the third second** are inherent while all tries are treated alike: those who try again offer 358, 238 and 143% of the capacity in three seconds. First tries now come first, by a bitmap of refused flows.
As many flows open either way (117,900 against 117,725), but 107,406 of them at the first try and not 44,286. The price is that a flow which was refused once seldom gets in while the surge lasts.

## Who is read first
`floods/deficit.rs` offers both kinds of input to one worker. The figures are the percentages that the routers' packets and the hand-offs lost.

| Order | A tenth short | A burst of hand-offs that outlasts the ring |
|---|---|---|
| Each queue once, and then the oldest input first | 11.2 and 10.1 | 0.36 and 0.23 |
| Equal time, and hand-offs are all shed from 4 ms | 1.3 and 14.3 | 0.05 and 0 |
| Equal time, and that from 16 ms | 5.6 and 11.4 | 0 and 0 |
| **The same**, with the part that is shed counted in packets and not in reads | 6.6 and 11.4 | 0 and 0 |

Oldest first was built first, and is the fairer in an overload. But a read of the peers brings 256 datagrams, and a round read at most 1,024 frames from the routers. Traces of real nodes showed rounds of 2 to 3 ms with just those 1,024, which is a third of what came.
It also made every queue as short as the ring. With equal time, a passing deficit waits in the peers' queue, which holds several times as much.

Equal time at first hid overloads. A ring overflowed during a long read of the peers and was empty by the end of the round, which is when the fill was taken. In a shortened `surge.toml` two nodes lost millions of frames and refused a few thousand flows.
The fill is now the most that any read of the round found, and a read of the peers takes 128 datagrams.

## Limits
A surge of flows that are silent for their first 800 ms still swings, and costs live flows 0.8% of their packets. No signal of delay can see such flows coming.
