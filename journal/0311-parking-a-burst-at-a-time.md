# 0311: Parking a burst at a time

## The problem
With `ecmp` and real frames, two packets in three are parked. That cost 1,589 instructions more than a packet which comes straight to its owner, 580 of them in the cipher's older form: see [0310](0310-where-a-live-packets-time-goes.md).
Each shard had a queue of its own, each packet went through one general function, and each verdict was copied three times on its way to the cipher.

## Two designs
Instructions for one TCP packet by `make count` on memif, which has six shards and one peer.

| | Entry | Owner, beyond a packet from its own ring | Bytes between the two |
|---|---:|---:|---:|
| Before | 1,447 | 142 | 115 |
| **Parcels** ([patch](0311-parcels.patch), on `c2b4cc6e`): a round's headers for one shard share a ticket, and their verdicts a label and a message | 1,246 | 22 | 88 |
| **Runs**, in their first form: the same messages as before, and tighter loops | 1,135, of which 100 is [0312](0312-frames-in-tighter-loops.md) | 203, with 105 less to compare with | 115 |

**Parcels lost, though they look as good here.** In this count a shard has 43 packets in a round. With the lab's 18 shards on three nodes it has 14, which the owner's turns cut into groups of three or four, and with 288 shards on 48 nodes it has one or two.
A parcel costs about 400 instructions beyond its packets, by reading. In a cluster of three with `broadband.toml`, one run each, the workers were busy for 423 ns a packet before and 428 with parcels. They also needed a new format.
Gathering by peer, and not by shard, would mend the way out but not the way back, since each shard's gate releases in its own time.

So what stayed costs the same for each packet however many shards and peers there are.

| Change | Instructions for a parked packet |
|---|---|
| One loop finds the packets that can simply be parked, and a second parks them. Room is checked for all at once | 419 to 310, and later 298 |
| One window for the worker, in which a ticket's number is its packet's place. A packet that gets no verdict is moved aside to its shard, as before | 269 to 165, and later 123 |
| A verdict is written straight into its train. The train waits for the wire, where verdicts used to wait in a list of their own | 141 to 110 |
| Approved frames are addressed as a bundle is | 91 to 69 |
| Headers are copied with no branch on their length, since TCP's and UDP's come mixed | Not told apart |

With `broadband.toml` and rounds of 150 µs, `perf` gave 328 and 312 ns a packet for these and 0312's, and 387 for the build before them in the run between.

## Wrong guesses
- **Each loop came out 1.5 to 1.7 times as long as its estimate**, in spills and bounds checks. A loop with few live values comes nearest, which is why finding and parking are apart.
- **That verdicts needed no pass of prefetches.** One loop in place of two saved 42 instructions, and took 22 ns where the two had taken about 19, in one run each. Two fifths of it was waiting for the window's own lines.
  So a read's first verdict now has the next 256 packets prefetched, in the order in which they were parked. That was not timed by itself.
- **That fewer bytes would pay for their instructions.** A byte costs about 0.35 ns, through the cipher twice and between cores. A ticket without its node saves 10 bytes, and a verdict with only the changed bytes 10 to 22, but each needs 10 to 25 instructions and a new format. Neither was built.
