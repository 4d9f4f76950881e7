# The packet path from below

## The problem
On memif, Keel took 418 ns a packet. A bare program with two copies and the same cipher, but no tracker, shards or limits, took 128, and the hardware allows about 70.
Two designs were built side by side. One rebuilt the existing path *from above*, a stage at a time. This one began *from below*, with the bare program's shape, inside the real `keel`:
one pass from descriptors to small entries, each stage over the whole burst, frames finished while hot, and a batch released by moving descriptors. All that is unusual left for the old path.

The prototype is [the patch beside this file](0240-the-packet-path-from-below.patch), which applies to `4ccd8d1b`. It is a measuring tool, and includes early copies of the computed steering and the plain path.

## Method
`harborline.toml --nodes 3 --wire memif --scale 0.25 --pace 4 --warmup 9 --seconds 5 --threads 4 --pin --set node.round_us=200`: 1.25 M packets/s a worker, two copies, the cipher on. No run had a breach.

The machine was a Zen 5 guest whose hyperthreads' siblings were busy, and one build's cost varied by 1.7 times from CPU to CPU. So each run was **one cluster with another build on each node**, which meet the same traffic at the same time.
In the later runs the three workers also changed CPUs every 250 ms. Compare figures only within a run. A run with a late generator was void, and is left out.

## What each step gave
| Step | ns a packet |
|---|---|
| One glance at a frame's first 64 bytes, lists by kind, finished frames, and hand-offs copied into frames | 330 against 361. Release fell from 29 to 13. The glance cost 38, of which 27 was one miss in the steering table |
| A shard that is computed | The glance cost 21. That exposed a miss on a SYN's second line (11), and the copying of empty lists (8 to 12) |
| Prefetches in bare loops | Lookup 32, against 45 |
| Deltas that the function states | Reading back a record that had just been written was 35% of the loop, and went |
| Descriptors in bulk, and the two exposed costs mended | 355 to 377, against 489, by `perf` |

**The host backs a guest's memory with 4 KiB pages, so a prefetch waits for a page walk, and only so many walks overlap.** 128 random prefetches over 256 MB cost 3 to 4 ns each in a bare loop.
With 40 instructions between them they cost 5 to 6, with 100 they cost 9, and with 200 they cost 17. Batches of 32 cost three times as much as batches of 128. The shared cache was of no use: a miss within 4 MB took 137 ns.

## The comparison
With `direct` steering, in the run whose three CPUs were most alike. The design from above was itself unfinished.

| ns a packet | Before | From above | From below |
|---|---|---|---|
| Unwrap, steer and classify | 59 | 35 | 25 |
| Lookup, prepare and sort | 58 | 57 | 41 |
| The fast path | 79 | 74 | 65 |
| Release and transmit | 56 | 39 | 19 |
| All, by the stage timer | 450 | 403 | 338 |
| All in user space, by `perf` | 523 | 445 | 363 |
| The path over the stages that neither touched, in three runs | 1.76, 2.00, 1.92 | 1.58, 1.59, 1.44 | 1.26, 1.26, 1.32 |

With `ecmp` the two could not be told apart, in one noisy run: 1.44 and 1.46. Release cost 61 from above, and 24 from below with the copy into frames.

## The decision
The prototype was faster, but it served only IPv4 on rings, and needed the old path beside it for the rest. The product has one path. So the skeleton from above stayed, and what had gained moved into it:

- **Bundles.** A burst's frames for one side get their headers while hot, wait under one label, and are released by moving a list. If the routers have changed meanwhile, they are addressed again.
- **Turns.** One loop for each protocol and side, with no runs to find beforehand. Packets of one flow that come together share a change, without a branch.
- **Whole hand-offs are copied into the ring's buffers** when they arrive, and then take the same path.
- Bare prefetch loops.

**The gain of that port as a whole was not timed.** The last figure is for an earlier form, which finished frames at release and copied no hand-offs: see below.

## Wrong guesses
- **That frames could be finished at release.** That cost 14 ns, 40% of it stalls: they have left the cache by then. With the CPUs rotated, that port took 304 ns, against 315 without it and 267 for the prototype.
- **That a flow's two directions could change places in a burst.** Promise 4 orders a record's changes by arrival, from either side, and the simulator convicted it within two seeds. A burst is now cut wherever the index changes.
  That is exact, since within one index a record has one key, and so one guess and one turn. The table of notes by slot that came before is not: [the two directions can have different guesses](bugs/order-a-wrong-guess-lets-a-packet-overtake.md).
  A ring's burst has one side, so only hand-offs are cut.
- That the stage timer could compare builds. It caught less of the old build's time than of the others', so `perf` was used as well.

## What is left
The prototype's 267 ns, in that rotated run:

| | ns | | ns |
|---|---|---|---|
| Receive | 18 | Expiry | 14 |
| Glance and steer | 21 | Backup and settle | 49 |
| Lookup and prepare | 37 | Batch, cipher and link | 36 |
| Plain packets | 32 | Release and transmit | 14 |
| Others in place | 16 | The round | 9 |
| Opening | 19 | | |

About 19% of this workload's packets are not plain, since a connection has 20 packets. 13% of the plain ones do not fit a short delta. A round has about 12 µs of fixed cost.
These were not built, and their gains are estimates:

| | |
|---|---|
| Classifying 16 packets at a time, in vectors | 10 to 17 ns |
| The tracker in vectors | About 20 ns, but it is a second tracker |
| One fence for a round's rings | About 3 ns |
| Deltas of a fixed 48 bytes | A loss: each byte of log costs about 1 ns |
