# 0026: Sharing a shard's room

## Problem
An independent check showed two things on a real lab. With open filtering, one outside host filled every shard through the ports of 200
subscribers, and nobody could open a flow. And a subscriber's 4,097th connection was refused with none open, since closed ones counted
until they expired.

The only limit was `flow_limit`, and reading the code for relatives found more. A shard of that lab has 8,334 records, so three subscribers
within their quota could fill it. Without NAT an outsider could use a subscriber's whole quota, and a scan of the prefixes made an entry in
the table of subscribers for each address. A flow from outside keeps its mapping, and so a block and a subscriber's entry, for as long as
the outsider keeps sending. And giving closed connections a larger limit makes each greedy subscriber five times as large.

Two constraints: nothing may be evicted or expire early, and a backup must reach the same verdicts from the records alone.

## Among subscribers
Only the last was built. The figures for the others are arithmetic.

| Option | Why not |
|---|---|
| Size the table for everybody's quota | 4,096 records each, against a mean of 20 |
| Dynamic thresholds as in a switch: hold no more than is free | A switch's queues drain; our flows stay. One after another, each takes half, and about 13 fill 8,334 records |
| Cap the sum of what all hold beyond an allowance | Does nothing once ordinary load and the cap together exceed the table, which is the usual case at peak |
| A reserve for those below a fixed allowance | An allowance large enough for `hot-pool.toml`'s busy subscribers (870 ports) lets ten take an address's whole reserve, however many it is meant for |
| **A reserve in which the allowance is a sixteenth of what is free**, with a floor of four even shares | |

With subscribers taking all that they could in turn, it took 78 to fill 8,334 records, 66 to fill 83,334, and 38 to fill an address meant for
2,000 subscribers. An address meant for 64 took only 13, because the floor is then at its cap. The floor is there for `hot-pool.toml`, whose
addresses run 90% full and whose busiest subscribers hold 2.7 even shares. The table's reserve stops at 8,192 records, so that it costs a
shard of 300,000 under 3%; the bench adds it to the size that it asks for.

## The outside
A fixed quarter of the table still fills a table that subscribers have filled to three quarters. So the share is of the room that they
leave. Flows from outside are counted apart from the subscriber's own: with one count, as before, a victim kept only half its quota.

To stop an outsider from keeping mappings alive we considered not letting its packets restart the timeout, which RFC 4787 allows. That would
end one-way streams early, and add a test to every packet. Bounding the blocks and entries that such flows may be in does neither.

That bound was at first three quarters, so that most subscribers could be reached at once. An independent check pointed out that an outsider
could then leave active subscribers a quarter of an address. It is now `flows.inbound_share`, like the rest. The check also found that one flow
on each mapping used up a victim's `nat.block_limit` for good, so such flows are now limited to half of those ports. We did not take the blocks
that they keep out of the count for the reserve: a greedy subscriber with an accomplice outside could then empty it.

## The rate
A token bucket needs the time, which a record's insertion does not carry, so it cannot be derived like the other counts. Replicating it would
take a record for each subscriber and a second write for each flow. It is therefore the owner's alone, and a failover refills it. Only
subscribers with a second's worth of records are metered, which every copy does know; the rest cost one comparison.

The default of 5,000 a second is 2.6 times the most in our workloads: `hot-pool.toml`'s 650 at pace 3.

## Ports of a retired address
They did not rest, because a resting port kept its subscriber on the address, and a comment claimed that nobody else would get them. But the
subscribers who stay there do. Giving out no more blocks on such an address would have refused those subscribers, and would still have given a
port away at once if the address was put back. So a subscriber may now have resting ports on one address and live ones on another. A flow that
comes back with the same ends gets a new port, and its old record is given other keys and goes on resting.

## Wrong guesses
- We expected the reserve within the outside's share to keep other subscribers reachable whatever happened. The first test of it failed: 192
  subscribers opened flows after the flood, the share shrank by more than its reserve, and nothing more came in. We left that, since the
  subscribers' own flows come first, and [the documents](../docs/features/limits.md) say so.
- We took 8,192 records to be enough for hundreds of greedy subscribers. A larger reserve also gives each of them more, and it was 66.
- We thought that it did not matter which of a subscriber's addresses a copy took for the present one while all its ports rested. A random test
  showed `keel explain` naming one address and the packet then getting another. The choice now follows from the records alone.

## Cost
Counted by cachegrind on an owner and its backup together: about 22 more instructions for a packet of a live TCP flow, and about 1,400 more
over a connection's life, mostly for counting it as closed. A subscriber's entry grew from 28 bytes to 36.

On 4 nodes, `hot-pool.toml` at scale 0.125 and pace 0.2 had no refusal by a reserve, the rate or the limit on closed connections, in a build
that counted the reserve's apart. `surge.toml` at scale 0.01 refused only subscribers at `port_limit`; that run was void, on a busy machine.
