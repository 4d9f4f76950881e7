# A former caller got in after PCP was turned off

**Mended.**

**Found by** an independent test of features together.

**How it showed.** Its new SYN on the ends of a closed connection reached the subscriber, and drew a full-cone mapping that strangers could then use.

**Cause.** Admission went by the table, which still had the lease. The choice of a port also asked the policy, found no lease, and drew a new mapping.

**Fix.** `grant_to_caller` says what leads from an external port to an inside end today. Both ask that, and it never draws a port.

**Test.** `pcp::a_former_caller_is_shut_out_with_the_mapping_and_draws_no_other`.

**Cost.** A SYN from outside on the ends of a live flow with a shared port takes a look-up of its mapping.
