# 0047: One interface for rings, and a whole node on memif

## The problem
From a real router a core forwarded 230,000 small packets a second, and most of that time was the kernel's. A probe that put the unchanged engine on descriptor rings did ten times as much.
But the probe had no etcd, BFD, heartbeats or rule 10, and trusted the other end. The node got three things from the kernel that a ring does not give: timestamps, filters against floods, and UDP with ARP between nodes.

## The interface
A driver gives two traits, `RxQueue` and `TxQueue`, which move bursts of owned `Buffer`s. It is called once for a burst. `Receivers` and `Senders` hold all that is not the driver's: dating, sleeping, padding and stale output.
AF_XDP's driver is 40 lines on top of its socket, and memif's 250, most of which reconnect.

| Question | Options | Chosen, and why |
|---|---|---|
| The buffer's type | A trait, with the worker generic over it · one concrete type | One type, in `keel-memory`. The engine is compiled once, and one gate can hold any wire's buffers. AF_XDP registers the pool as its UMEM. DPDK can be given it as a mempool's memory, as VPP does; that has not been tried |
| Receiving and sending | One `Port` trait · two halves | Two. A round sends while it still holds its input |
| VXLAN | As buffers too · as trains, behind the same `Inlet` and `Outlet` | Trains. The kernel delivers up to 64 KiB in one piece, so a buffer for each frame would mean another copy of every packet, or a slab that one stalled packet pins. This was reasoned, not built. `Ingress`, `Egress`, the link and the round are shared |
| The free list | A mutex · a lock-free stack | Lock-free. The control thread has real-time priority, and must not wait for a worker that has lost its CPU. The same ruled out `std`'s bounded channel between threads, whose receiver spins on a sender that is halfway |

Moving VXLAN and AF_XDP behind this cost VXLAN 1.7 instructions a packet: 2,359.5 before and 2,361.2 after.

## Heartbeats
They could have stayed in the kernel, beside etcd, where they would never wait behind packets. But then a pulled cable on the log's interface would be found only by the probes, and the failure of a management switch would take every node out of the routes.
So they share the log's interface and its fate, on a queue of their own. That interface needs an address of its own, since the kernel would answer ARP for `node.address`. It is published in the node's registration.

Only some servers can steer. VPP and `testpmd` choose a queue by their own thread or hash, and would put subscribers' packets on the control thread's queue. Hence `steered`, which is off by default: a wrong `true` loses packets, and a wrong `false` costs only isolation.
With it off, the first worker reads that queue too, and frames are passed to the right thread in their buffers.

## What the kernel used to do
- **Ages.** AF_XDP's bound serves every ring: a frame came after its ring was last empty, and after the read that made room for it. There is no bound the other way, so a paused backup cannot date old batches ([known limits](../docs/reference/known-limits.md)).
- **Stale output.** A posted frame cannot be recalled. Short rings were the first idea, but they lose a burst that follows a stall. So the rings stay long, and the node zeroes the Ethernet header of each frame that goes stale in one. That does nothing if the node is paused together with its server.
- **Filters.** The control thread runs the very programs that the kernel runs, through an interpreter of 25 lines, so the rules are written once. Between nodes, the same two fields are checked before the cipher, and junk does not count towards a read's length.
  A real-time thread that is woken for each frame of a flood would take a whole CPU. One that sleeps until its next heartbeat would let the ring overflow. So after junk it polls, as often as keeps the ring under a quarter full: every 0.25 to 2 ms.
- **Counts of traffic**, by which a flood is told from a faulty link, come from the rings' own meters.

## What went wrong
- With `[wire.peers]` the node did not start. It keeps its kernel port, so that a second process fails before it displaces the first at the server, and it tried to attach the strangers' filter to that lone socket. The tests of the rings never built a whole node; the first lab did.
- **A flood kept the control thread spinning**, at real-time priority: 45 to 84% of a CPU for 20,000 to 180,000 frames a second, and routers on the same CPUs lost BFD. The first guess was that polling every 250 µs was too often. Making the interval follow the flood's rate changed nothing.
  The cause was a race that had been seen and thought harmless: the server raises an interrupt just after the node has turned them off. The node cleared the `eventfd` only when it had asked for an interrupt, and in a flood it never asks. Mended, the same floods take 9 to 13%, against 7% when idle. What the longer interval gains by itself was not measured.
- The lab's flood test first sent trains at the heartbeats' port. At a million datagrams a second the lab's tap dropped half of all frames before the node's ring, which is a full link and causes a failover on any wire. It now sends single datagrams. An independent reading accepted that: on VXLAN a train crosses the kernel as one packet, so the number of sends is the same, and no assertion changed.
  **It still fails by chance**: in one of two runs of the whole suite, and in one of three runs beside a suite, the latter with one failover while the machine stalled. The cause is not settled. The flood and the heartbeats share one tap with one reader, which has a real-time priority, so the lab is the first suspect. The test is unchanged, and ignored until that is known.
- With `steered = false`, ARP and heartbeats share a worker's ring. That is a limit, and is documented.

## Not done
DPDK, VLAN tags and bonds. VPP was not at hand: the node has run behind DPDK's `testpmd`, and behind the lab's own server.
