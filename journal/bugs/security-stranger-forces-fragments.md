# security-stranger-forces-fragments

## How it showed

A stranger sent each node a few ICMP errors, and 3,000 fragments that it never completed. For 30 s, nine in ten large packets were lost.

## Cause

The nodes' sockets believed any "fragmentation needed", and then sent their datagrams in fragments. The receiver's kernel joins fragments before anything is authenticated, in memory that anyone can fill.

## Fix

- Every UDP socket of the node has `IP_PMTUDISC_OMIT`, so only the interface's MTU counts.
- Nodes no longer need IP fragments for long messages either: see [security-long-hand-offs-are-fragments](security-long-hand-offs-are-fragments.md).

## Test

`forged_errors::no_forged_error_and_no_size_of_packet_makes_fragments_between_nodes` on the lab, with `cluster.mtu = 1500`. It was seen to fail without the socket option. The first case says mended: 100 of 100 flows carry large packets.

## Cost

The datagrams no longer have "don't fragment" set. If `cluster.mtu` is more than a router between the nodes can carry, that router fragments them, where before the sender did. Such a network is still open to a flood of fragments. A forged error still lowers the segment size of the host's TCP, to etcd for one, which works on.

## Independent check

The case says mended on the merged code. A small MTU is still dealt with, now that "don't fragment" is not set:

| Between the nodes | What followed |
|---|---|
| A router with an MTU of 1,000 | It made fragments, and all large packets arrived. Nothing warns of that |
| The same, and fragments are lost | The path was named as one that loses large datagrams, and went by a detour |
| A switch's port with an MTU of 1,000 | The node was named, and given up |

In the last two, all 100 flows carried large packets again at the second try, 0.6 s after the first. No existing test was changed.
