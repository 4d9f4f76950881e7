# 0192: Identifications for busy destinations

## The problem

An identification must differ from all others with the same addresses and protocol for as long as a receiver holds a fragment: 30 s in Linux, and up to 120 s by RFC 1122. Sixteen bits so allow 2,184 or 546 packets a second to one destination.
An address had twelve counters, which its destinations wrapped together, and NAT44 left the numbers of whole packets alone, though a later router may split them.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| A record for each destination | Exact, but it doubles the records of one-packet flows, and the fast path cannot read it |
| A counter in the flow's record, with a range or a stride of its own | TCP's record is full. And 300 flows to one server would have 218 numbers each |
| One counter for each shard | It wraps in 65 ms at a million packets a second, which is no better than random |
| More shared counters | Thirteen servers among 768 still collide one time in ten, and a quiet one still suffers from a busy one |
| Counters in the worker, tied to the clock, and a jump at each takeover | A burst runs ahead of the clock, and each jump spends a fixed part of the numbers |
| Counters in the worker, below a replicated high-water mark | A slow destination falls ever further behind the mark, and a takeover then drops it anywhere |
| **Shared counters for the quiet, and a record for each busy destination** | Chosen |

A packet with "don't fragment" needs no number (RFC 6864, section 4.1), and pays for one test of that bit.

## How it works

A worker reserves 128 numbers at a time. If a shared counter used its last 128 in under 240 ms, it would wrap within two minutes, and the destination whose packet needs the next run leaves it. That is a sample by packets, so it finds the busiest without counting anything.
It goes on from the number that it had reached. Its packets then skip the keyed hash too. An address whose counters are all slow takes no more records than before.

The fast path must know who has left. So the records are numbered from 1 to 128, and a new owner looks for them all when it first needs a number for the address. A transaction still writes one record of counters at most.

A node of format 15 would expire these records but not use them, so they, and NAT44's numbering that needs them, wait for format 16.

## Small packets keep their own

The first version numbered packets of any size. An independent test then found `tcptraceroute` blind beyond Keel: it knows its probes by their identification, and an error quotes the new one. To restore it would take state for each packet. So a whole packet of up to 576 bytes is left alone, which covers probes and DNS. A path with a smaller MTU can still mix up their fragments.

With every size numbered, `make count` rose from 1,933 to 1,957 instructions for the average packet, in a build that also had a few other changes.

## What is left

- More than 65,536 packets to one destination in one reassembly time. They pass, and each number waits as long as it can.
- A counter that stays too fast once 128 destinations have left the address's twelve, or while the table is down to its reserve.
- The takeover of a table that has had no room for the address's record. [Its options](bugs/nat64-repeats-identifications.md) all need room outside `flows.max`, which changes the size in each shard's entry. Another was [built later](0281-a-slot-to-spare.md).
