# BGP from the node's own address

**The problem.** Each router had a static route with BFD for each node and each pool. Carriers expect an appliance to announce itself.

| Option | A new node needs no route | Finds a failure | |
|---|---|---|---|
| A BIRD beside the node, with the node's address as next hop, as `[bgp]` does for steering | No. The node needs a BFD session with the router, and only a static route for that next hop makes the router start one | By that BFD | Neither BIRD 2.0 nor FRR 8.4 answers unsolicited BFD |
| That BIRD with BFD of its own | Yes | Not if Keel alone dies or hangs, or its link fails. The node would also have no BFD to tell it that it had lost a router | |
| A TUN device that gives the node's address to the kernel and BIRD | Yes | By the node's BFD | It needs privileges, a namespace and a daemon on every wire |
| **The node speaks BGP itself** | Yes | By the node's BFD, since the router's neighbour is that address | TCP in user space, and no TCP MD5 |

The last was built. smoltcp runs TCP on the control thread, with a window of 4 KB. The speaker only connects, only announces, and skips every update that it is sent.

**Routes follow BFD.** A router starts BFD only for a neighbour that has connected, and does not end BGP for a session that was never up (RFC 5882). So the node connects whenever it runs, announces once BFD is up, and withdraws when it goes down.
All that keeps BFD down, such as joining, a partition or a lossy link, thus holds for BGP with no further code.

**A TTL of 255 is required.** The filters that protect the control thread rest on it already, so the XDP program did not change, and nobody beyond the router can reach the connection. The source port could then be fixed, so that a restarted node's first segment ends its old connection.

**Wrong guesses.** The node first closed its connections in order. After a router's stall of 0.5 s, that left the router in TIME-WAIT for the fixed port, where it answers with an ordinary TTL, which the node ignores.
In six stalls the routes took 0.7 to 7.1 s to return, and 0.2 to 0.9 s once the node closed with a reset, both on crowded CPUs.

FRR first installed no route. It reads a kernel route's distance from the metric's first byte, so the lab's blackhole at metric 1000 beat BGP.

**A router that sends its whole table** does no harm: each node took 300,000 routes, 17.6 MB, within 25 s, and no BFD session with that router went down.

**Times**, from the lab's `bgp::` tests on quiet CPUs, one run each, with three nodes and the routers' BFD at 10 ms. They include the test's four calls of `ip route`.

| | BIRD 2.0.12 | FRR 8.4 |
|---|---|---|
| Routes gone after a kill, a pause of Keel alone, and a cut | 45, 45, 50 ms | 104, 138, 109 ms |
| Back after a restart, a resume, a heal, and a clean stop and start | 1.2, 0.08, 0.02, 1.2 s | 3.7, 0.14, 0.8, 3.1 s |

Debian 13's FRR gave 124, 131 and 109 ms. With five labs on crowded CPUs it once took 2.1 s, which fails the test's limit of 2 s; the cause was not traced.
