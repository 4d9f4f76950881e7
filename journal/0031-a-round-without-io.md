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
