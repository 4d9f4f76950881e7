# A forged entry with a size that no copy has stops a node

**Open.** No fix was tried.

- **Found by** the fuzz target `heartbeats`, at `f689b7e3`.
- **How it showed.** Rule 19's invariant failed: `a table of TableSize { records: 24, derived: [0, 0, 0] } is to hold TableSize { records: 6, derived: [0, 1, 6] }`.
- **Likely cause,** from that message alone. The heartbeat carries an entry whose usable size has room that the node's table lacks, with no resize before it.
  No reconciler should write such an entry, and heartbeats are sealed, so it would take the cluster's key. Whether 0.2.0 does the same was not tried.
- **Test.** `open_bug_no_entry_in_a_heartbeat_stops_a_node` in `keel-fuzz`.
