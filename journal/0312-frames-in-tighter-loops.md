# 0312: Frames in tighter loops, and bursts that mix both sides

## The problem
Of the 1,217 instructions that an owner took for a TCP packet on memif, 350 only moved its frame between rings and lists. And a burst was cut wherever the side changed, which on VXLAN or among many peers is every few packets.

## Each change
Instructions for a packet, by `make count`.

| Change | Before | After |
|---|---:|---:|
| A read's leftover buffers are looked for eight at a time | 29 | 9 |
| What a ring needs of its pool stays in registers | 61 | 45 |
| Unwrapping has a loop for the first four known headers, and leaves other frames for a second | 96 | 86 |
| No payload is prefetched once a frame is vouched for | 14 | 2 |
| Addressing keeps a side's one route in registers, and writes the header with no detour | 72 | 48 |
| Sending takes frames from a slice, and the pool gives out whole runs | 95 | 72 |

## Ties
A packet may not pass another that bears on the same record. Within one index that follows from the key. Across indexes it could not be told, since [guesses can be wrong](bugs/order-a-wrong-guess-lets-a-packet-overtake.md), so the burst was cut.
Both keys of a flow have its remote end, though. A function now states such a *tie*, and a burst is cut only where two packets for different indexes have the same one. That is exact, and needs no look-up.
It costs 23 instructions, so it is used only after a run of fewer than 24 packets. On VXLAN a TCP packet fell from 1,339 instructions to 1,311. The count does not see the mispredicted branches that each cut cost.

| Weighed | Why not |
|---|---|
| Sorting a read by side, as two rings do by themselves | It would let a reply in by a packet that came after it in the same socket |
| Cutting where two packets have one slot | It needs each guess checked first, and a packet with no record still forces a cut |
| One bundle for a burst, whatever its shards | A stalled shard would hold the others' packets |
