# A lost link to a router ends quiet flows

**Mended.**

- **Found by** an independent test of faults.
- **How it showed.** One node lost its link to the routers, which sent it packets for 25 ms more. A quarter to a half of the connections whose keepalive was among those had expired by their next one.
- **Cause.** Only an entry that replaced a failed node let flows sleep. This node handed its shards over by a planned move. The same went for the loss of IPv6 or of one router among several, and for a stall while etcd was down.
- **Fix.** Every node tells its workers of *trouble* when any node that was taking packets falls silent, leaves the routes unasked or loses a BFD session, and when a path to it fails. Silence counts after 0.2 s, however long the failure timeout is. A shard that changes hands just then is told too.
- **Tests.** `fault_records::every_node_hears_of_a_fault_that_changes_no_entry_and_none_of_a_drain` and `a_silent_node_is_trouble`, and `outages::trouble_during_a_handover`.
- **Cost.** Such faults now fill the tables with sleepers for a timeout, as a failover does. Until format 17 is in use, peers do not hear that a node has lost one router of several.
