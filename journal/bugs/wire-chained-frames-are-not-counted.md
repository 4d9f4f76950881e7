# Chained frames were in no counter

**Found by** an independent reading of 0.2.0. It was shown by tests of the two drivers, since the lab's cards never chain a frame.

**Cause.** The memif client counted a chained or overlong descriptor in a field that no node read. DPDK's queues dropped a chained mbuf with no count.

**Fix.** Both pass on an empty frame, as the VLAN layer does with a bad one. It is then `drop_bad_frame`, once for each memif descriptor.

**Test.** `dpdk::a_chained_frame_is_counted`, in `keel-wire`, was seen to fail without the fix. `the_client_takes_only_a_length_that_fits_from_a_descriptor` now expects three empty frames in place of a count of three.

**Cost.** None.
