# One placement, for lanes and for fixed addresses

## The problem
Three things need a say in which shard has which subscribers and addresses.

- **A card** can hash only some bits of a packet, linearly, into a table of 64 to 512 entries. The old layout sends a subscriber to `(low × stride + scatter(row)) mod addresses`, which no Toeplitz key follows: the best key for it finds the worker for 18 to 29% of subscribers, among 8 workers.
- **Deterministic NAT** and **1:1 NAT** name a subscriber's address, and the two must be in one shard.

A cluster that exists must keep its layout exactly, since no flow can change shard.

## What is stored
One more founding choice, `lanes`, beside the founding pool, the added addresses and the pins. It is in the policy, in the cluster's spec (for `keel steer`, and for a cluster whose policy was lost), and in `[nat.placement]`.
All else is derived. **An address never changes shard**, because its ports and its log are there. **A subscriber with a fixed address follows it**, so those ties need no storing: they follow from the settings. A new address goes to its subscribers' shard if they have one, so selling one moves nobody.

## The order of lanes
A lane is eight bits: the XOR of an address shifted by 0, 1, 2, 4, 6, 7 and 8, reversed. Subscribers and addresses are put in the order of their lanes, each shard has one stretch of that order, and each worker one stretch of the shards.

| Option | Why not |
|---|---|
| Shard `s` in lane `s mod 128`, with whole lanes | Shards would have to be a power of two or a multiple of 128. With 96, some have twice what others do, and `flows.max` is split evenly |
| Stretches, with a shard's worker still its number modulo the workers | Every border between two shards is then one between two workers. By arithmetic, 2% are passed with 48 shards and three workers, and most with 576 shards and twelve |
| The same, with shards renumbered so that the modulo gives stretches | It works for powers of two only, and a server has 6, 12 or 30 workers as often as 16 |
| The reconciler rewrites every entry when the number of workers changes | A planned move of every shard, and no answer while nodes differ |
| **A worker's number that is a fraction** (`WorkerNumber::in_lanes`) | Chosen. It names a stretch on any number of workers, with no rewrite. Only the lane at each border between two workers is shared |
| 512 lanes | Their shifts would need a 17th bit of the address, which doubles the map of `keel steer`. Or they stop at 7, and one subscriber in each /24 then uses half the shards |
| Keeping the pool in runs, and searching for a key | It is what old clusters get. It is exact for one prefix, but a table of 512 cannot resolve twenty, nor a /24 added to a /20 |

The shifts are the best of all 128 sets with 0 and 8, by how many subscribers it takes to cover the lanes evenly when they are 1, 2, 4 and so on up to 256 apart: never more than four times the least possible.

**The pool** goes by its last byte, so a /24 is dealt exactly as before. From 8,192 addresses on it goes by blocks, which bounds the routes.
With `[ipv6]` it must have the subscribers' own lanes, because the outside's card has one key and one table for both families, and the bits of the key for IPv4 also see an IPv6 prefix. That costs a route for each address.
IPv6 also needs a card that hashes one address alone: the bits of a key that see the second 32 bits of a prefix see an IPv4 packet's other address.

**A realm's subscriber** has the lane of its IPv4 address, since no card hashes a VLAN. With a VLAN for each customer, all of whom use 192.168.1.2, that put every subscriber in one shard.
So only the first 32 realms to enter have lanes, and the rest are hashed as before. The list is stored, since no flow can change shard. A rule by the size of a realm's prefixes would miss those that list all of 192.168.0.0/16.

## The card
A node tries each of its plan's keys on 16,384 addresses of each family, gives each entry to the worker with most of it, and takes the best if that gets two thirds right. So one piece of code serves lanes, old pools, sequential layouts and shards that were moved for load.

## Wrong guesses
- **That the board would not mind stretches.** It deals neighbouring shards to one node, and those are now one worker's. One more node among 48 with 32 workers then took 2,909 copies, against 581 without lanes. With the shards shown to it in turns it takes 898. The rest is the swaps that even out each worker, which without lanes is done by changing a shard's worker.
- **That a shard's addresses are a short list.** Each checkpoint of the log has them. With a /16 and `[ipv6]` it was 26 kB, every ten seconds. A review of the change found that, and it now has the two ends of the stretch.
