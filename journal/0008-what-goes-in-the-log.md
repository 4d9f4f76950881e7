# 0008: What goes in the log

## Problem
Every packet changes its flow's 64-byte record, and a backup must have the change before the packet leaves. The log's
bytes are sealed, sent, opened and applied for each packet. The target is 40 bytes a packet, and the goal 20.

## Options
1. **Whole records.** `2b201dd` Experiment: log whole records.
2. **Field deltas**: what was added to each 32-bit word. `0acbe4d` Log what was added to a record's words, in place of
   the whole record. Measured at `9656e3e`.
3. **Replayed headers.** `dca8161` Experiment: log header fields, and have the backup replay them. The log has the slot
   and only the fields that change a flow: 7 bytes for UDP and 18 for TCP, and the time when it has moved. A new flow
   goes whole. The backup runs the TCP tracker again and looks nothing up.

## How it was measured
This holds for 0009 and 0010 too. `harborline.toml` on 4 nodes with one worker each, `ecmp`, VXLAN with an MTU of 9000,
`--scale 0.1 --warmup 4 --seconds 3`. That is a tenth of the real table. "Half load" is `--pace 5`, 0.625 M packets/s a
node. The sides took turns. Tables give the worst of three runs, or the whole range. There were two virtual machines:

- **Xeon**: 12 cores of a busy machine. Overload is `--pace 16`.
- **EPYC**: 32 cores with nothing else, but two labs at once on 16 each. Overload is `--pace 9` and `10`, three runs each.

Neither carried the packet rate of pace 1 within the limits, with the design that we kept, and the EPYC missed them at
half load too. So there are no figures for the highest pace that passes. What is delivered in overload stands in for
capacity. It varied by up to half between identical runs. No run had a breach or delivered a packet twice.

## Numbers
| | Whole records | Deltas | Replay |
|---|---|---|---|
| Log bytes a packet, overload (Xeon) | 84.6 | 22.6 | 21.4 |
| Log bytes a packet, half load (Xeon) | 92.7 | 42.0 | 40.7 |
| Half load, p50 / p99, µs (Xeon) | 421 / 1,431 | 241 / 563 | 233 / 3,119 |
| Overload, M packets/s (Xeon) | 4.12 to 5.27 | 4.97 to 5.59 | 5.81 to 6.70 |
| Overload, M packets/s (EPYC), and median | 2.76 to 3.91; 3.02 | 2.79 to 4.22; 3.21 | 2.81 to 3.66; 2.98 |

Replay's p99 was 349 and 425 µs in its other two runs. Every side also ran `harborline-failover.toml` at scale 0.01
with no breach, though those runs were void for speed. Replay passed 100 seeds of the simulator.

## What failed, and wrong guesses
- Replay was expected to be larger than deltas. Cut down to the fields that matter, it is about a byte smaller.
- Whole records send nearly four times the bytes, but their medians in overload were only 4 to 6% lower, within the noise.
- Replay delivered more than deltas in all three runs on the Xeon, by 14% at the median. The EPYC did not confirm
  that: 7% less. **Which is faster is not settled.**

## Choice
Deltas. Whole records miss the target for bytes twice over. Replay saves one byte, has no gain that repeats, and makes
every network function supply a second, exactly deterministic path. A slip there would part the copies in silence.
Deltas need to know nothing of the fields.
