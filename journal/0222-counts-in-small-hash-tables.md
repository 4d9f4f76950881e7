# 0222: Counts in small hash tables

## Problem
A flow that an outsider opens is counted for its subscriber, its port and its visitor, on the owner and on the backup. Each count lay in a tree. Such a flow took 15,173 instructions on the two copies, and an outbound one 2,740.

## Alternatives
- **One hash table for each count** stops the worker while it grows, for as long as it takes to move every entry. Outsiders decide how many there are.
- **A table of fixed size** would take its memory in every shard, though most have no such flow.

## What was built
`occupancy/counts.rs`: 128 hash tables for each count, made on first use, which shrink as they empty. The hash has a random key, since outsiders choose what is hashed. Nothing iterates over them, so no run depends on the key.

## Result
Instructions on both copies, by callgrind, over 4,096 packets of each kind. None of this was timed.

| Packet | Before | After |
|---|---|---|
| Opens a flow from outside | 15,173 | 6,931 |
| The first answer to it | 13,729 | 5,198 |
| A later packet of that flow | 908 | 903 |
| Opens a flow and an endpoint-independent mapping | 6,637 | 6,534 |
| Opens a flow on such a mapping | 3,354 | 3,240 |
| A scan's, dropped | 1,666 | 1,548 |
| ESP, established | 1,736 | 1,611 |
| Two fragments | 6,638 | 6,652 |

Only the first two rows' gains are this change's for certain: other changes lie between the two builds. ESP, GRE and pings still take the slow path for every packet.
