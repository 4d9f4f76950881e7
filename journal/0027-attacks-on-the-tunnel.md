# 0027: Attacks on the tunnel, and floods at a node

**The problem.** An independent check had a subscriber send VXLAN to the inside router with a node's Ethernet address as its source. The kernel
learnt that the node now lived at the subscriber, and sent it other subscribers' packets. SECURITY.md said to keep the tunnels out of reach, but
the routers that we shipped did not: Linux takes VXLAN on every address, and forwards to every network that it is on.

## The routers

| Option | Result |
|---|---|
| `nolearning`, and a static entry for each node | Stops the theft, but not forged frames. Kept as a second line |
| Filter by the subscribers' interface | `keel init` does not know its name, and a packet that Keel forwards arrives on the tunnel's interface |
| Filter by VNI, to leave the operator's other tunnels alone | Not tried: nftables sees only the first datagram of a GSO batch |
| **Filter by address, with a reverse-path check** | Chosen. It names no interface, so `keel init` and the lab make it from one template |

Two holes came to light only in testing. On AF_XDP the hosts' own addresses on the routers' network are in no node's file, and each router forwarded
28 of the test's packets to them; hence `keel init --protect`. And one forged "fragmentation needed" from a subscriber set the inside router's MTU
towards a node to 560 for ten minutes, even when it quoted only an echo reply.

## Keel's own refusal

Default firewall rules from `keel init` would miss nodes that join later, and can be edited away. A check of every packet would cost every packet.
So each node registers its file's addresses, and a binary search runs when a flow opens. That leaves a flow that was opened *before* the node joined,
so owners search their shards once when the addresses change. Refusing ICMP errors from those addresses would have broken `traceroute`, and an error
*to* one needs a live flow, so errors have no check.

## Floods

Four processes flooded one of 4 idle nodes for 4 s, on a machine that was busy with other work (load average 15 to 50 on 18 CPUs). Each cell is one run:
BFD sessions that the node lost, and failovers. Rates above 50 M a second are GSO batches of 64, which a veth passes on whole.

| Flood | Wire | A second, at `27eb644` | At `27eb644` | Now |
|---|---|---|---|---|
| UDP from a subscriber to the wire address | VXLAN | 1.3 M | 6, 0 | 0, 0 |
| VXLAN with ARP in it, from a subscriber | VXLAN | 63 M | 1, 0 | 0, 0 |
| The same from another host on the routers' network | VXLAN | 59 M | 3, 1 | 0, 0 |
| ICMP from the router | VXLAN | 1.0 M | 7, 0 | 0, 0 |
| BFD with a wrong discriminator | VXLAN · AF_XDP | 1.6 · 1.8 M | 2, 0 · 4, 0 | 0, 0 · 0, 0 |
| BFD Down with no discriminator | VXLAN · AF_XDP | 1.5 · 1.8 M | 5, 0 · 1, 1 | 0, 0 · 0, 0 |
| ARP in the router's name | VXLAN · AF_XDP | 1.4 · 1.4 M | 5, 0 · 4, 0 | 0, 0 · 0, 0 |
| A stranger's broadcast ARP | VXLAN · AF_XDP | 0.15 · 0.24 M | 0, 0 · 10, 0 | 0, 0 · 0, 0 |
| Junk with a copied header, at the heartbeats' port | | 92 M | 2, 1 | 0, 0 |
| The same with the sender's address forged | | 90 M | 2, 1 | **3, 1** |

Plain junk at the heartbeats' port, junk at a worker's port, and TCP connections or ICMP at `node.address` cost no session before or after. But the first
two kept a thread 96 to 100% busy. Under every flood but the table's last, the pulse thread now takes 4 to 15% of a CPU, against 67 to 100% under those
that reached it on VXLAN.

- **Sorting in the kernel is what works.** No thread reads as fast as four can send. BFD's random discriminator, and the 32 bits in each sealed header that
  name two runs, are secrets that classic BPF can compare, with no privilege.
- **A second socket, not a filter that drops,** on the ports between nodes. A filter would hide the warning about another format, and its drops would
  count as overflow.
- **Wrong guess: that the socket filters would do on AF_XDP.** With them alone, broadcast ARP still cost 6 sessions and a failover, with the pulse thread at 6%.
  The veth had dropped 712,000 of 1.3 M frames, because its ring overflowed while the kernel refused each one. ICMP and forged BFD did the same in one run
  of two. The XDP program now drops or limits all three. Unicast ARP is still passed on, since the router's real requests look the same.
- **One run of the lab's test lost a session on the side that was not flooded**, on all three nodes within 2 ms. So it was the router that had fallen silent.
  **Why is unexplained:** see below.
- **Not mended:** whoever sees the traffic between nodes *and* forges its source. Only the cipher can tell such datagrams from real ones. It costs a failover,
  as dropping them would.

## The router that fell silent

The guess was that BIRD had waited for a CPU, and for a while the lab and the guide ran it at nice -20. That did nothing: with autogroup scheduling each
daemon has a group of its own, and a nice value counts only within the group. So the failure of `floods::on_af_xdp` had only been rerun.

The test was then run 24 times on 6 CPUs beside a compiler and some busy loops, each loop in a session of its own. The table has the longest that
BIRD's BFD thread waited for a CPU in each run, from `/proc/PID/task/TID/schedstat`.

| BIRD runs | Beside 12 loops, 5 runs | Beside 48 loops, 3 runs |
|---|---|---|
| As any process | 5 to 11 ms | 18 to 44 ms |
| At nice -20 | 7 to 10 ms | 18 to 43 ms |
| Under `SCHED_FIFO` | 0 to 2 ms | 0 to 5 ms |

A node gives the router up after 60 ms of silence, so a wait of 50 ms could be enough, and a crowded machine comes near that. But no run lost a session, and
nothing was recorded of the one that did. A stall of the virtual CPU would have looked the same. So the nice value is gone, and BIRD was not given
`SCHED_FIFO`, which would make the test easier for a cause that has not been shown.
