# A forged entry with a size that no copy has stops a node

**Open.** No fix was tried.

- **Found by** the fuzz target `heartbeats`, at `f689b7e3`.
- **How it showed.** Rule 19's invariant failed: `a table of TableSize { records: 24, derived: [0, 0, 0] } is to hold TableSize { records: 6, derived: [0, 1, 6] }`.
- **Likely cause,** from that message alone. The heartbeat carries an entry whose usable size has room that the node's table lacks, with no resize before it.
  No reconciler should write such an entry, and heartbeats are sealed, so it would take the cluster's key. Whether 0.2.0 does the same was not tried.
- **Test.** None yet. This is the input, for `heartbeats.bugs.hex` once it is mended:

```
030E000E008094EBDC0B0180AFD0E502000101E807E807FA01EE050106000106000000000201060B000100000000000000000100000000000100000000000300090001010601000000000001EE050106000106000000000201060B00010000000000000000010000000000010000000000030009000101060100000000000000010101010201010101000000000000000201010101000100000000000B000000000A2D2DFFFFAFD08A4B2F1A0A0680
```
