# 0017: Fragments, ICMP errors, hairpins and shared ports

## Problem
Until now one packet in made at most one packet out, of the same length, by the other side, and touched one record. Each of these
features breaks one of those, and all are rare. They must not tax the usual packet, nor get round the gate.

The choices below were made by reasoning. The other sides were not built.

## One way out for everything else
A transaction can `emit` bytes, which wait in the gate for the same batch as the packet would. Their exit is the wire, the node (for the
[log](0018-port-block-log.md)), or a loop back in. An ICMP error, a run of fragments and a hairpin are all that.

We first thought of giving a packet that `classify` turns away a second look on the spot. But the packets before it in the burst have not been
processed yet, so it would overtake them, against promise 4. It now keeps its place, with a key that no record has.

## Hairpins
A hairpin changes two shards. It passes the first one's gate, comes in again as from outside, and passes the second's. That needs no
transaction across shards, and costs two commits and two steps of TTL. Sending it out for the router to bring back would have needed
no code, but then a packet from the Internet with a pool address as its source could not be told from it.

## Fragments
| | |
|---|---|
| Forward each piece, with a record for the datagram | No copying. But later pieces must wait for the first in any case, the record has to be replicated, and the tracker would believe a TCP segment whose checksum it cannot check |
| **Reassemble on the owner, and split again** | Nothing to replicate, since nothing has left. Overlaps cannot fool the rules. Costs up to 8 MB for each worker and side |

All pieces have the same addresses, so they meet at one shard. When memory is full the oldest datagram goes. Refusing the newest would let a
flood shut everyone out for two seconds at a time.

## Endpoint-independent mapping
The port has to be found by the inside endpoint alone, and must outlive every flow that uses it.

| | |
|---|---|
| A third index, or a derived table | Every table would pay for it in memory, in the default mode too |
| A mapping record that each packet refreshes | A second look-up and a second change in the log for every packet |
| **A mapping record that counts its flows** | Only opening and ending touch it. One more record for each port |

With endpoint-independent filtering, anyone can open flows in a subscriber's name. They may use half of its quota.

## The path's MTU
A full-size packet that is handed off over a 1500-byte network used to travel in two fragments. The path's MTU is now lowered until a packet
fits both the tunnel and a hand-off, and TCP is told so. Give both networks jumbo frames to keep 1500.
