# lab-floods-starve-the-labs-own-hardware

## How it showed
`floods::on_memif` failed in CI after 32 s, with no steal, and its message was lost. It passes in 22 to 26 s on a machine that is about twice as fast.
On that one it failed once in about 30 runs on four CPUs, never in 34 on three, and 3 times in 23 on two. Busy loops beside it did not help, since they slow the flood as much as the rest.

What did was a model of a slower machine: on each of the four CPUs, a real-time thread spins for half of every millisecond. That is too brief to count as a stall. The test then passed in 30 to 37 s, or failed, 3 times in 7.

## Causes
None is in Keel. Which of them CI met is not known; the first fits its time best.

| Seen | Cause | Fix |
|---|---|---|
| "its workers' datagrams to this node take 90 ms", and then a failover. Once a node stayed out for a minute | The threads that empty the workers' rings into the taps had ordinary priority, and all nine shared one session's part of the CPUs. Behind the flood and the real-time threads that it wakes, they were a slow and lossy network, and Keel was right to act on it | They have a real-time priority, as the taps' readers had. The bench's switch is unchanged |
| "no stall of the machine came just before this: BFD is down" | A stall had come, 60 ms earlier. The router gave up first, and its Down then names no discriminator, so the node ignores it and waits for its own detection time. The check looked only at the 20 ms before the node's line | A session's end is dated by whichever end gave up first. The 10 ms and the 20 ms are as they were |
| The same words could come of a BIRD that waits for a CPU. It was seen to wait for up to 10 ms, of the 30 that it can spare | It had ordinary priority | The routers' BIRDs have a real-time one |
| `floods::on_vxlan`: "the traffic generator itself failed: No route to host" | By reading: `ip neighbour flush` repeats until it finds nothing, so it can delete the entry that the router has begun to resolve. Linux answers that entry's waiting packets with ICMP errors, which end a `connect`. That last step was shown by itself | `ip neighbour delete`, once |

No limit or timer changed, and nor did what the floods send. But the flood on rings is now up to half as heavy; see the cost.

## Test
| | Before | After |
|---|---|---|
| At half speed, side by side | 3 of 7 failed, and 6 warned of slow paths | 6 of 6 passed, with no such warning |
| On two CPUs | 3 of 23 failed | 16 of 16 passed |
| One CPU of four taken away for 12 to 70 ms every 2 s, with the threads that were on it | With the priorities alone, 2 of 5 runs of `floods::` failed | 12 of 12 passed, with 62 losses traced to a stall |
| The planted bug `rings-flood-starves-bfd` | | Caught 3 times in 3 |

## Cost
None to Keel. A lab on rings switches threads more often, which leaves the flood less: at their peaks, alternate runs sent 123,000 and 84,000 frames a second before, and 62,000 and 72,000 after. The quota that they must exceed is 12,800.
