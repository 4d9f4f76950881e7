# 0281: A slot to spare for each address

## The problem
An address's [identifications](0192-identifications-for-busy-destinations.md) are counted in a record. A full table had no room for it, so the worker counted alone, and the next owner repeated its numbers.

## The options
[The earlier ones](bugs/nat64-repeats-identifications.md) all gave up a packet, a flow or the table's size. These were weighed again, and only the last was built.

| Option | Verdict |
|---|---|
| A larger size in the entry, from format 16 | Every shard would be resized by `keel upgrade finish`, and until then a new node's spare tables would be of the wrong size for each failover |
| Keep the room within `flows.max` | It needs a count of the addresses in use that have no record, on the path of every port. A table of one record would open no flow |
| One fallback counter for the shard, in the log | A new kind of change, with its own undo and fill |
| **Slots beyond the size, which no entry mentions** | A table's size already has its number of addresses, so every copy works out the same |

## How it works
`Derived::spare_records` says how many slots a store has beyond its size. An ordinary insertion needs the table to be under its size, as before, and only `put_even_if_full` goes further. There is one such record for each address at most, so a slot is always left.
Nothing counts them: while one is over the size, the table is simply full for a little longer.

A copy of format 15 has no such slots, so they are used from format 16. A table that shrinks moves such a record down like any other. The digests of `keel verify` leave those slots out.

## Cost
About 100 bytes for each external address, beside the 24 kB or more of its ports. No packet does more.
