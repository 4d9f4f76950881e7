# 0351: A subscriber's closed connections are found by sampling the table

## Problem
With 1,024 ports, a home's 1,025th short connection was refused though none was open: each kept its port for 240 + 120 s. RFC 6888, REQ-8a, allows such a port to be used again at once.
But no index leads from a subscriber, or from a port, to a flow: both keys have the remote end in them.

## Options
None of those that lost was built, so their costs are estimates.

| Option | Verdict |
|---|---|
| A list of closed flows for each subscriber, in the derived state | Every close on both copies pays a hash look-up and a write, about 1% of a connection, for a case that few subscribers meet |
| The remote end of each port, beside the bitmap | 400 kB an address, and a miss of the cache for each close |
| A ring of the shard's latest closes | Cheap, but a home that fills its ports in a burst and then pauses has none in it |
| Hints that the owner keeps for subscribers near their limit | Lost in a takeover, so the scan is needed anyway |
| One scan of the table when a subscriber is refused | About 0.5 ms for 100,000 records, on the worker |
| **Sampling** | Chosen |

## What was built
A subscriber that is short of ports because of closed connections has hundreds of them. With 500 in a table of 250,000 slots, one slot in 500 is a hit. So `middlebox/reclaim.rs` draws slots at a prime stride from a random start,
and takes the first that will do. It keeps nothing but how much time it has used, so it is as good just after a takeover, and costs other flows nothing.

The stride matters: slots are filled next-fit, so a subscriber's records lie together, and a walk from a random place would mostly miss them.

A search reads at most 8,192 records. A shard's searches share a budget, and a subscriber whose search was in vain waits in proportion to it.

## The reset
An ICMP error would have been simpler to judge, since the bench and the audit already expected those. But Linux keeps it as a soft error on an established connection, and the program still waits. So it is an RST, and the judges
have learnt to expect a bare one on the inside. Without that, the bench counted each as a damaged packet that had leaked.
