# A forged entry with a size that no copy has stops a node

- **Found by** the fuzz target `heartbeats`, at `f689b7e3`.
- **How it showed.** Rule 19's invariant failed: `a table of TableSize { records: 24, derived: [0, 0, 0] } is to hold TableSize { records: 6, derived: [0, 1, 6] }`.
- **Cause.** An owner took its entry's word for the size of its own table. No reconciler writes a wrong one, but a hand in etcd can, and each node that took over would have stopped in turn.
  A resize to a dimension that the function's tables do not have failed a second invariant.
- **Fix.** An owner keeps within both sizes. Every copy whose table differs from its entry's is rebuilt, as in a resize, so that old and new copies come to agree. A size that cannot be made is given up.
  A table that lacks its entry's room counts in `messages_malformed`, on which the simulator fails. So a reconciler that ended a resize too soon would still be caught, and now at backups too.
- **Tests.** `no_entry_in_a_heartbeat_stops_a_node` in `keel-fuzz`, and `resizing::an_entry_that_is_wrong_about_the_size_…` in `keel-state`.
- **Cost.** None for a true entry.
- **Not tried.** An entry whose size is beyond what the kernel will map.
