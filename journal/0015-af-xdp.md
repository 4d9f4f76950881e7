# 0015: The AF_XDP wire

## Problem
Carriers have real interfaces. Keel must share one with the host's own traffic, keep BFD alive under a flood, keep rule
10, and add nothing to each packet on VXLAN. The options below were weighed, not built; only the choices have run.

## Options and choices
**Whose frame is it?** Sharing the host's Ethernet address means listing the host's IP addresses in the program, and
following them as they change. Keel keeps the address that it has on VXLAN, so the test is one comparison, and the same
comparison tells two sides apart on one interface. The price is an entry in the card's address filter.

**ARP and BFD.** An AF_XDP socket belongs to a queue, and the card chooses the queue, so BFD would wait behind a worker's
packets. The program passes both to the kernel, which ignores them, and the pulse thread hears them on a packet socket.

**Two wires in one worker.** A worker that is generic over its wire would compile the packet path twice, and an enum at
`transmit` would branch for each packet. Instead both wires build the same trains, and part only where a train is sent.
AF_XDP pays one more copy for it. Beside the 1.6 µs or more of copy mode that is little; with zero copy it may matter.

**Buffers.** Packets are copied out of the receive buffers as on VXLAN. Holding them there until their acknowledgement
would save a copy, but a stalled backup would then use up the buffers that BFD also needs under zero copy.

**A library.** The `xdp` crate does not show how much of the send ring the kernel has taken, which rule 10 needs (below),
and its ring calls are all `unsafe` anyway. `xsk-rs` needs clang. The rings and the program are ours, over `libc`.

## What was not obvious
- **The send ring is a queue that outlives a check.** In copy mode one call sends 32 frames, so the clock is read before
  each 32. With the link down they stay in the ring and cannot be withdrawn, so they are overwritten with zeros.
- **A killed node keeps its UDP ports.** We expected `EBUSY` on its queues. But closing the AF_XDP sockets is slow enough
  that the cluster had failed over, and a new process had found its port taken, before the old one was gone. A node on
  this wire waits up to 5 s for its ports as well as its queues.

## Numbers
`keel-lab wire-cost --seconds 2`, once, on a busy machine, with one worker on each of three nodes. See
[docs/start/io-drivers.md](../docs/start/io-drivers.md) for the method and for better figures.

| | Keel | Bare forwarder | Linux NAT |
|---|---|---|---|
| CPU for each packet at 0.3 M packets/s, µs | 7.1 | 5.0 | 2.8 |
| Carried of 3 M packets/s offered, and cores used | 0.92 M, 6.6 | 1.41 M, 5.7 | 2.98 M, 8.0 |

On veth, AF_XDP loses to the kernel even with no work to do, presumably because each packet is copied out of a socket
buffer and into a new one. Nothing here says what a card with zero copy would do.
