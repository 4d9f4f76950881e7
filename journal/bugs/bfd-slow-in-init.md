# bfd-slow-in-init

## How it showed
In [the audit](../audit.md), a node was killed just as its BFD came up, and both routers kept it for 3 s.

## Cause
A router comes up on hearing Init. RFC 5880 has that packet offer an interval of a second at least, and only the Up that follows offers the real one.

## Fix
| Option | |
|---|---|
| Never say Init, and wait for the router's | Two ends that both do so never come up |
| Offer the real interval in Init, but send slowly | A router that is slow to say Up would time out first, each time |
| **Offer it in Init, and keep to it** | Chosen |

That departs from section 6.8.3, whose purpose is to spare a neighbour that runs no BFD. Init is entered only on hearing the neighbour, and ends when it falls silent. The router's own limit on the rate still holds.

That was enough for BIRD 2, which stayed up for 96 and 142 ms after one Init, in place of 3 s. FRR 8.4 still took 3 s: it takes up its own receive interval at a Poll, but only after it has set its timer by that packet.
So Init and Up are each said twice at once, and the answer to a router's Poll serves as the second. FRR then took the 144 ms that the node asked for on that busy machine, in four tries of four. If both are lost, and the node dies within a round trip of the next, FRR still waits 3 s.

## Test
`a_node_that_dies_on_saying_init_is_missed_as_soon_as_any_other`, and `audit/run --wire memif takeover --episodes dies_as_bfd_comes_up`.
What is left is `open_bug_a_poll_is_followed_by_another_packet_though_the_first_were_lost`, which has no real FRR. Sending every Init twice would pass it, and only move the bug: whichever packet is the first to arrive can also be the last.
