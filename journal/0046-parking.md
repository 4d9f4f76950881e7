# 0046: Leave a large packet where it arrived

## Problem
With `ecmp`, all but one packet in N arrive at a node that does not own their shard. Each was encrypted and sent to the owner whole. With the frame sizes of `broadband.toml` that was 620 bytes for each packet on 4 nodes.
At Harborline's size the network between nodes would have carried the subscribers' traffic a second time, about 8 Gbit/s from every node. The owner needs only the headers.

## What was built
The node where a packet arrives **parks** it, a word taken from PayloadPark (Goswami and others, 2020), which does this in a switch. It hands off the headers and a ticket. The owner processes the headers as it would the packet, and its gate
holds them as it would the packet. It then sends back a **verdict** with the rewritten headers, and the packet leaves from where it was parked.

| Question | Chosen | Not chosen |
|---|---|---|
| Which packets | Those of 256 bytes or more, if `node.park_from_bytes` says so. No size between 0 and 256 was tried | All, or none: see the tables. Both are still settings |
| Who checks TCP's checksum | The node that parks. A damaged segment goes whole, and the owner counts it | The owner, from a sum of the payload in the ticket |
| How a flow keeps its order | A small packet is parked if another of its flow is, by a count for each hash of a flow | The same for each shard. Under steady load a shard always has one parked, so it would never end. Not built |
| A packet that the owner drops | No answer. It is given up once a packet parked 20 ms later is answered, or after the hold | A refusal. Every place that drops a packet would need to send one, and in overload too |
| What ties a verdict to its packet | A 64-bit number, which each shard of each run counts from its own start | The buffer's place, which is used again at once |
| When 4 MB of a shard's are parked | The next goes whole | Dropping it, or the oldest: see below |

## Measured
**Saturated.** On the Xeon at `67b8015`, with one worker, no I/O thread and 8 generator threads. The two designs took turns, three times. No run had a breach or reordered a packet. The reports are `reports/parking-*.json`.

| Frames | M packets/s, whole | Parked | Ratio | Hand-off bytes a packet, whole | Parked |
|---|---|---|---|---|---|
| Small: `harborline.toml` at pace 3, with every packet parked | 6.9, 9.5, 7.8 | 4.3, 6.2, 5.6 | 0.62, 0.66, 0.72 | 41 to 44 | 86 to 88 |
| `broadband.toml` with no faults, at pace 1 | 1.58, 1.51, 1.92 | 1.82, 2.16, 2.64 | 1.15, 1.43, 1.38 | 620 to 638 | 79 to 81 |
| The same with every data frame of 1,514 bytes | 1.44, 1.88, 2.01 | 2.30, 2.46, 2.99 | 1.60, 1.31, 1.49 | 1,032 to 1,065 | 74 to 78 |

The machine's own speed changed by a third between rounds, so trust the ratios and not the rates. All these runs refused most new flows.

**On a longer path.** Four separate virtual machines with a round trip of 1.0 to 1.3 ms, at `360ea54`, with `--scale 0.1 --pace 0.25`. The load was light, and nothing was lost or reordered. The reports are `reports/parking-apart-*.json`.

| Median latency, ms | Whole | Parked |
|---|---|---|
| Small | 3.5, 3.4, 3.7 | 5.6, 5.7, 5.3 |
| `broadband.toml` | 4.0, 4.0, 4.6 | 4.4, 5.0, 4.8 |
| Full-size | 4.0, 4.4, 3.7 | 5.1, 5.3, 4.7 |

So parking loses on small frames in every way. On real ones it carries a third more, with an eighth of the bytes between nodes, for up to one more round trip. Hence the choice by size.

It costs small frames 24 instructions a packet, or 1%. It was 47 until the owner's burst was compiled twice, with and without parked packets.

## What failed, and wrong guesses
| Found by | What | Mended by |
|---|---|---|
| The simulator | A verdict could not get round a path that needs two relays, or to a node with a dead port, though its hand-offs got out | Parking only for owners whose path to this node is sound |
| The simulator, 5 runs of 600 seeds in 10 | "Not known to be bad" was not enough: a node that had just started parked for owners that it had not tested | Asking for a path that is known to be sound |
| The simulator, 3 runs in 12 | "Then verdicts need no detour." A shard can move, just after a packet is parked, to an owner with a bad path | Putting the verdict's envelope back |
| A review | A node that had lost a router went on parking what it could not send. Before, the owner sent it | Parking only with routers on both sides |
| A review | Dropping the newest packet when full (`85637d4`) let a flood of large junk close a shard for most of each hold | Giving up the oldest |
| An independent check | Giving up the oldest (`360ea54`) wasted the owner's work once its queue was long: half the verdicts came for nothing. A flooder's neighbours lost 37%, against 8% with no parking | Sending whole when full, which is no worse than before |
| `make number` | The I/O thread sent all frames before any of the log, to keep verdicts behind them. Four runs of six then missed (`reports/wire-first-*`). The machine was noisy too, so that is not proved to be the cause | Holding back only trains that have verdicts |
| A review | A full train could leave in the middle of a release, with verdicts ahead of the wire | Keeping verdicts until the wire is flushed |

## Why it is not yet the default
With parking, the bench counted 4 packets of 25 million as reordered, and 5 of 125 million. We blamed that full train, and were wrong: at `903b948` three runs counted 6, 157 and 16,830, the last while the generator's own queues overflowed.

The bench gives all of one node's packets to one thread, and takes the order in which its threads report for the order of arrival. That was sound while a flow left from one node. Now it leaves from two, and a thread that is late looks like reordering.
With one thread there is no such race, and two runs counted none. Both were void, since one thread could not keep up, and their reports were not kept.
An independent check with a tap on the hosts saw no whole UDP packet out of order. But the bench cannot show it under load until it goes by the kernel's times of arrival, so the setting is off until then.

## What is left
- **The kernel is most of what remains.** In a profile of `broadband.toml`, the largest items are receiving from the routers: with twenty sizes, a train has few frames. Parking, with its checksum, is about 4%.
  Nothing was tried against that, and the bench cannot yet use AF_XDP.
- **A packet that needs its payload can overtake a parked one** of its flow. In flows that mix large datagrams with fragmented ones, an independent check saw 43% more out of order than with no parking.
- **An ICMP error for a refused flow quotes only the headers** of a parked packet.
- **The simulator parks only in its runs with plain traffic**, and the model only with one or two packets. Fragments and hairpins are compared with and without parking by `keel-functions`, with no faults.
- **Any node that has the cluster key could send a verdict.** It could forge the log too.
