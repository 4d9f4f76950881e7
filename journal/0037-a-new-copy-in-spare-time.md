# 0037: A new copy in spare time, and a second core

## Problem
The pace that passes is set by the worst second, which is the one after a failure. Three nodes then carry the load of four, and each also sends and
receives about 1.2 million records. At pace 1 the stage timer ([docs/dev/stages.md](../docs/dev/stages.md)) showed rounds of up to 940 µs in those seconds. The copy took
6.6 s, the retained log reached its bound, and a million packets were dropped for that reason alone.

All runs here are of four nodes on the Xeon at pace 1, with one kill, 5 s into a run of 16. **Each line is one run**, and the host's speed varied between them by more than most steps gain.

| Code | Outage, ms | Lost | p99, ms | Two copies, s |
|---|---|---|---|---|
| `517538b`, before | 8,766 and 3,697 | 3.6 and 1.5% | 177 and 148 | 7.0 and 6.6 |
| `dd7dbb7`: the log in chunks, and the copy in spare time | 876 | 0 | 81 | 4.2 |
| `b135830`: the [fast path](0038-the-fast-path.md), while the host was slow | 5,500 | 4.5% | 171 | 7.0 |
| `c9283e1`: [cheaper memory](0039-waiting-for-memory.md), with no I/O threads. Every stage slowed from the third second on, as when a core is shared | 7,311 | 5.3% | 177 | 2.0 |
| The same with I/O threads | 63 and 134 | 0 | 1.6 and 1.9 | 1.6 and 1.6 |

## The retained log's memory
[0032](0032-kept-copies.md) left the log in the allocator's heap, and tried to keep enough of that touched. It depended on where the allocator would later put things, and was never shown to work.
The log now lies in chunks of 16 KB from a pool of the process's own (`keel-memory/src/chunk.rs`). A little is touched in advance, and the rest comes in small pages, whose faults take
microseconds and not 5 ms. No batch is allocated any more, and the memory for a copy of a flow fell from 230 bytes to 201.

## The copy
- **The owner sends runs** of 14 records in a transaction, where it had one each.
- **The backup indexes in its own time.** It had indexed as the owner's batches told it to, however busy it was. Now a table is complete only when the last record has come *and* is indexed.
- **Both use what a round leaves over.** A round of under 130 µs is filled up with copying, so the rate follows the load by itself. There is a floor of 200,000 records a second, and the bound on the retained log still hurries both sides.

We expected runs to make a record much cheaper. They took it from 1,569 instructions to 1,386: most of the cost is the indexing, and that only moved. The gain is in when the work is done.

**The model check found a hole at once.** A backup now becomes complete with no batch to acknowledge. If its one message was lost, the owner had nothing to send again, and learnt of it
only from the next idle batch, half a second later. All twelve searches with a new copy failed with `CannotRecover`. The owner now probes a backup that has everything and is not complete (`74ea02b`).

## A second core, on demand
A third of a packet's time is in the kernel. And whatever Keel does, a virtual CPU is at times half a core ([0012](0012-half-a-core.md)), which the fourth line above shows.
So a worker may have an I/O thread (`node.io_cpus`). Under pressure it makes all the sends, and reads the routers' socket. Otherwise it sleeps, and costs nothing.

| Question | Answer | Why |
|---|---|---|
| Which calls? | All but the read from peers | That one is 23 ns of about 200. The routers' socket is the dearest, at 70 to 90, so sends alone would not have been enough |
| When? | While the average round is over 170 µs, or a copy is being made, and for 5 ms more | A worker that polls is always busy, so only the length of its rounds tells. With help they are short whatever the load, so it has to try without |
| On which CPU? | Only one that the operator names | A thread that is kept waiting for a shared CPU would hold up every packet |
| Rule 10? | The last look at the clock is in the function that makes the system call, on either thread | |
| If it hangs? | The worker soon waits for it, and the watchdog sees a hung worker | No second watchdog |
| While it wakes? | The worker goes on by itself | An idle virtual CPU can take milliseconds to run |

Its CPU time counts in the number. Three things about it were wrong at first.

- **It was too eager.** It came at 140 µs and stayed for 25 ms, which took the second run of `make number` down to 1,017,000 (`reports/eager-io-thread-*`, a series that was stopped). `d3ad803` has the present figures.
- **It could release stale packets.** The worker asked for the age of the frames that had been read ahead, and then took them. An I/O thread that woke from a long stall could add old ones in between.
  An independent check that froze single threads under load saw 13 such packets. The age now comes from the frames that are taken (`ef6ae44`).
- **The worker could bury it.** A worker that makes its own sends has longer rounds when they are slow, and so longer trains. Once it had help, its rounds stayed short, and the I/O thread got trains of a frame or two.
  It now waits for the sends of the round before last (`7e62cd5`), which took `broadband.toml` in overload from 1.90 to 2.37 M packets/s.

## What failed: sleeping out a round
The number counts polling, so a worker that slept would raise it. `16138f4` Experiment: a pinned worker sleeps out the rest of each round. Side by side at pace 1, with no fault and no I/O threads, one run each:

| | Packets/s a core | p50, ms | p99, ms |
|---|---|---|---|
| Polling | 1,146,000 | 0.28 | 0.88 |
| Sleeping, in rounds of 100 µs | 1,276,000 | 0.56 | 4.8 |
| Sleeping, in rounds of 150 µs | 1,388,000 | 0.68 | 4.6 |

It gains 11 to 21%, and misses the limit on p99 fivefold. Our guess is that the host gives an idle virtual CPU's core away. It was removed. A worker with no CPU of its own sleeps, as before.

## Not done: less etcd
The three members take about 0.3 of the 4.4 cores. Halving their timers' rate would gain 4% of the number, and doubles the outage when etcd's leader dies with a node: 73 ms against 38
([0014](0014-detection-at-scale.md#taking-etcd-off-the-path)). On 48 nodes the gain would be 0.3%. The outage matters more.
