# A DPDK bond left stale frames unspoilt

**Found by** an independent reading of 0.2.0. It was shown on DPDK's memif driver, with a callback that acts as a bond with one full member, and not on a real bond.

**Cause.** A sender took the first frames of a burst for those that had found room. An LACP bond splits the burst among its members, and moves the unsent frames to the end. So some that were in a ring were not remembered, and could leave after `cluster.hold_ms` if that member stalled. The order of a flow's frames was never at stake.

**Fix.** The shim marks each frame that found no room, and the sender remembers the others with their tickets.

**Test.** `dpdk::nor_do_those_that_a_bond_took_from_the_end_of_a_burst`, in `keel-wire`, was seen to fail without the fix.

**Cost.** Eight more bytes for each slot of a sending ring. Time was not measured.
