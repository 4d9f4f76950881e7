# 0031: A worker's round without I/O, and the age of input

## Problem
A *round* is one turn of a worker's loop: read the sockets, run the engine, send. The simulator used to imitate it, so a
bug in what a worker reads first, or drops, could only show on a real cluster. Bugs planted there from outside passed
every test.

One such bug was real. While junk kept a worker's socket for peers full, the worker never read its wire, and afterwards
forwarded packets that were up to 4 s old. It judged input stale only if the worker itself had stalled, and it had not.

## Where to cut
`keel-worker` now holds the round, behind a trait for three queues, the ways out and the clock. The node implements it
with system calls and the simulator with queues.

We cut above the sealing of datagrams. With the real sealing, the simulator's repeated and long-delayed datagrams would be
refused as replays before the engine saw them, and the engine must cope with those too. So packing, sealing and the
timestamps are tested in the lab, where two planted bugs (`daemon-*`) check that they are. A round is two calls, so that
the simulator can pause a worker between reading and sending.

A seed now costs about three times the CPU, since it has the real rounds and their probes, and also
[more kinds of traffic](0028-old-and-large-seeds.md).

## How old is this packet?
| Way to tell | Why not, or why |
|---|---|
| It came after the socket was last empty | Free. But a socket that is never empty for 200 ms, as in any overload, would be thrown away whole. Not built for sockets |
| The same, or after the read that made room for it | Used for AF_XDP, whose frames have no timestamps and whose ring is 16 reads long |
| **The kernel's timestamp** | Used for UDP. It costs about 0.7% of a saturated worker's time, by its profile. It is in calendar time, so `arrival.rs` makes sure that no step of that clock makes old input look new |
| The sender's own clock | Used between the workers of one node, which share it |

A worker that stalls in the middle of a round also used to hand off that round's packets when it woke. Sends to other
workers now have a deadline too.

## What we got wrong
- **Timestamps alone were a step back.** When a whole virtual machine is paused its kernel is too, and it stamps old input with
  the time at which it resumed. Neither the lab's pause nor the simulator's could show that; a review did. A worker that
  finds that it has not run for `cluster.hold_ms` now also drops what arrives in the next 5 ms, and the simulator has such pauses.
- **Our first version carried 18% less in overload**: 2.67 against 3.25 M packets/s, the medians of four alternating runs on the EPYC
  (`756daab`). We changed two things at once, and did not measure them apart. The wire had been given a turn every 20 ms however far
  behind the worker was with its peers, and now gets one every 150 ms (or three quarters of a shorter hold). The simulator's bound on that wait moved with it. And packets that are too old are now dropped
  without being copied out of the kernel.
- **Junk is not load.** A worker puts off its wire when its peers' socket is full, since those packets have already cost another node
  something. It now does so only if most of what it read was genuine.

A side effect is that overload no longer builds an endless queue. At twice Harborline's rate on the EPYC, the 99th percentile of
latency was 187 to 228 ms in four runs, against 623 to 799 ms before.

## Planted bugs
Each of the seven `round-*` patches in `variants/broken/` breaks one of these rules in the real round, and the simulator catches it.

## What it all cost
Saturated throughput was to stay within 3% of `27eb644`, with the health of paths, the new limits on flows and the release assertions all included.
A profile first showed about 5.6% more time for each packet. The largest part was a cache miss on the subscriber's entry at each FIN or RST, now that closed
connections are counted apart. `7e92711` prefetches that, and the timer that such a packet moves.

| `27eb644` against `7e92711`, `harborline.toml` overloaded | M packets/s before | After |
|---|---|---|
| EPYC, pace 1.6, taking turns | 4.51, 2.33, 4.29, 2.22, 1.56, 3.53, 5.51, 4.99, 6.01, 5.09; median 4.40 | 5.60, 4.18, 4.00, 5.35, 2.72, 4.78, 5.03, 4.19, 5.02, 5.79; median 4.90 |
| Xeon, pace 2.2, side by side on 16 CPUs each, with a simulation also running | 6.09, 5.82, 5.49, 6.27, 6.63, 4.76; mean 5.84 | 5.36, 5.60, 6.23, 5.77, 6.77, 5.26; mean 5.83 |

The EPYC's second and fifth pairs were void, and so was the Xeon's last run of the new code. No loss shows, and no gain either: runs differ by
far more than 3%, so these cannot rule out a loss of that size. The old judge reported lost flows in three of the EPYC's ten runs, as it
[often did in overload](0025-an-exact-judge.md). The new one reported none.

## Testing the real sockets
The simulator has queues of its own, so only the lab tested the daemon's side of `Io`, and there one defence hid another. With the wire's input
given no age at all, the lab's test of a pause still passed, since a worker that has stalled distrusts its input anyway. The planted bug that should have
shown this dated input in the future instead. Now `keel/src/node/worker/tests/` fills each real queue until it overflows, reads it slowly, and compares each
read's age with when its items were sent; each deadline for sending is tried with nothing before it; and the lab's `xdp_queues` does both on AF_XDP.
`daemon-*` in `variants/broken/` take away one defence each.
