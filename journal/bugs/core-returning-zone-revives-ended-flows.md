# A returning zone revives flows that have ended

**Mended** from format 17. Until an upgrade is finished it is rarer, and still possible.

- **Found by** an independent test of faults on six nodes. It is the likely cause of the expired flows that were let in on 48 machines.
- **How it showed.** A zone lost all its links for four timeouts. When they returned one at a time, every flow that had ended meanwhile let its far end in for a whole timeout.
- **Cause.** A node took a peer's first heartbeat to show what that peer had done while away. One that had met another node first was already in the routes, so its whole absence counted as a partition.
- **Fix.** Each node records when it was in the routes and could not reach a peer, and tells that peer. Only the time that both records cover counts. [0520](../0520-faults-by-their-own-records.md) has the design.
- **Test.** `fault_records::a_zone_that_had_no_links_was_in_no_partition_however_they_return`, on 6, 12 and 20 nodes.
- **Cost.** Three bytes in a heartbeat, and up to 24 more for three seconds after a partition.
