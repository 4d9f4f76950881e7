# After an outage, a late Stop ends no flow

**Found by** the independent check of the promises: with two of three nodes paused for 5 s, or with no routers, all 8 of a former customer's flows outlived a Stop that said it was 6 s late. The outage itself makes a BNG's retry late.

**Cause.** A late message ends the flows that have been silent since its time, and a flow's last packet was taken to be its deadline less its timeout. A known fault moves the deadline, so every flow seemed to have had a packet as the fault ended.

The same sum was wrong the other way after `keel apply` had raised a timeout. A flow then seemed silent for longer by the difference, so a session's first Interim-Update could end its own flows as leftovers. That was found by reading the sum.

**Fix.** A flow keeps the time that faults have given it, in ten spare bits of its count of packets. No flow counts as silent for longer than its timeouts have been in force. [The design](../0401-when-a-flow-was-last-used.md) has the other ways.

**Tests.** `the_time_that_faults_give_a_flow_is_not_taken_for_a_packet` and `a_longer_timeout_is_not_taken_for_silence`. Both failed before.
