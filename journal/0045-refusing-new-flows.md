# 0045: In overload, refuse new flows first

## Problem
An overloaded node let its socket fill, and the kernel dropped what did not fit. So old flows lost as much as new ones, and every packet that got through had waited for up to 175 ms.
In `surge.toml` a third of all packets were lost, and no connection through the cluster would have worked.

Most of that load was of the node's own making. A flow that is let in brings about twenty packets, and one that is refused brings two more tries.

## What was built
- **A backlog that stands is the sign of overload** (`keel-worker/src/overload.rs`). As in CoDel, length alone is not: after a stall a long queue drains, and nothing need be lost. It must last 100 ms, and shrink by less than 5.
- **From then on the worker refuses new flows whenever it has no time to spare**, which is when its rounds average over 500 µs. That keeps the queue from growing again.
- **Each of the three workers that a flow loads can refuse it** (`keel-state/src/engine/refusal.rs`). The owner drops packets that have no record. The entry drops TCP SYNs before it hands them off, since it cannot tell a new UDP flow. A backup sets a bit in its acknowledgements.
- **If a backlog stands even so, input that has waited 4 ms is dropped**, whatever it is. The log never is.
- **One new flow from each side is let in for every 128 packets**, however bad things are.

## Steps
`surge.toml` at pace 0.5 on the Xeon, with 20 s of warm-up. **Each line is one run**, and the figures are of the surge itself, in which a node is killed. Their reports are `reports/refusal-surge-*.json`.

| | Live flows' packets lost | New flows refused | p99, ms | Two copies, s | Notes |
|---|---|---|---|---|---|
| Only the owner refuses | 5.2% | 52% | 655 | 11.6 | Void: the generator stalled. Not committed |
| The entry too, and late input is shed: `076a0bd` Have an overloaded worker refuse new flows, and shed late input if that is not enough | 9.0% | 48% | 31 | 12.6 | Flows were still refused 15 s after the surge |
| The backup too, rounds are averaged, and one new flow in 64 is let in, not one in 16 | 0.5% | 55% | 29 | 8.6 | Refusals ended 2 s after it |

`760c4c9`, which is before all this, and `68ea0bc`, which is about the last line, then took turns on the EPYC. No run had a breach, and none passed.

| Three runs each | | Lost, % | Refused, % | M packets/s | p50, ms | p99, ms | Two copies, s |
|---|---|---|---|---|---|---|---|
| `surge.toml` | Before | 36, 36, 28 | 34, 34, 26 | 4.5, 4.8, 5.2 | 20, 27, 14 | 172, 177, 163 | 15, 14, 13 |
| | After | 3.0, 1.3, 3.0 | 68, 67, 64 | 4.4, 4.4, 4.3 | 2.1, 2.0, 2.1 | 41, 34, 45 | 9.0, 9.2, 9.6 |
| `broadband.toml` | Before | 24, 19, 17 | 24, 19, 17 | 1.9, 2.0, 2.1 | 157, 111, 68 | 971 (void), 737, 922 (void) | 8.4, 9.0, 8.8 |
| | After | 1.7, 0.4, 1.5 | 74, 73, 73 | 1.6, 1.6, 1.6 | 5.3, 5.0, 5.6 | 58, 63, 80 | 2.2, 3.0, 2.4 |

Fewer packets are delivered, by a tenth and a fifth. Rounds of 500 µs carry less than the longest ones do, and real frames make every round long. In exchange, the flows that are let in work.

The p99 of `broadband.toml` before is mostly the generator's. Its own socket held 374 to 436 MB, against 31 in a node's, and the bench does not notice that until the socket overflows.
One of those runs also had 24,192 packets out of order. We believe that one of its threads was that far behind another when the owners changed, but did not confirm it.

With `harborline.toml` at pace 4 on the Xeon, one run before delivered 11.2 M packets/s and lost 35%, with a p99 of 175 ms. Two after delivered 13.7 and 10.2 M and lost 2%, with a p99 of 22 and 23 ms.

## Shares, and the wire's turn
`360ea54` added two things. A worker that is behind drops what any one subscriber has beyond 64 packets in 4,096 (`keel-state/src/engine/shares.rs`). And the wire waits 20 ms at most for its turn, where it was 150; the simulator's bound is 25 again.

Neither changed overload by ordinary traffic in a way that we could measure. At pace 4, two runs before delivered 11.4 and 9.1 M packets/s, and three after 8.4, 10.5 and 10.7 M, with no packet over its share.
In `surge.toml`, one run before lost 1.2% and one after 4.9%; that was not repeated. Their reports were not kept.

Shares help only in part. In an independent check, one subscriber flooded workers that shared one CPU. It lost 89% or more, but the others still lost 19 to 45%: a packet must be read before its subscriber is known, and what is late is dropped unread.

## What failed, and wrong guesses
- **"Any long round is reason enough, once the worker is overloaded."** The expiry of millions of flows makes a long round now and then, and each one prolonged the overload. Hence the average.
- **"One new flow in 64 is floor enough."** In `overload.toml` the load is a flood of junk from outside, which refusing cannot lessen. The junk used up that floor, and 99.3% of the subscribers' new flows were refused for ten minutes:
  the cluster delivered 25,000 and 37,000 packets/s (`reports/ten-minutes-5.json` and `-6`). So the allowance is now earned by packets of any kind, and each side has its own. One run then delivered 102,000 (`-7`), with 97% refused and 35% of the rest lost.
  Before all this it was 196,000 to 303,000, with 72 to 77% lost from every flow. A flood that is larger than the cluster still has to be filtered upstream.
- **Reads that only discard used up a round's four reads.** That was so before, but it took a long `node.round_us` to show it: an independent check got 4% of its packets through. Discards now have their own share.
  Input that is merely late gets few of them, since beyond that the kernel drops more cheaply.

## What is left
- **`surge.toml` does not pass.** It allows 0.1% of loss and a p99 of 10 ms. Most of the loss comes with the kill, and in stalls of a node that has no room to catch up.
- **Refusing can outlast the surge.** Once a worker has been overloaded, it refuses for as long as its rounds are long, though it might carry that load at a higher latency. In two of the three runs on the EPYC, 7 and 10% of new flows were refused in the last 20 s.
  Before, next to none were, at a p99 of 7 to 54 ms.
- **Junk is not dropped before the hand-off**, unless it is a SYN. The entry node cannot tell it from an answer.
- **Late input is dropped blindly.** A dropped RST still holds its port.
- **An overloaded owner does not tell the entry nodes**, so they go on handing it what it will drop.
- **Nothing warns beforehand** that the other nodes would have no room for one node's load.
