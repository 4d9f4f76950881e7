# A PCP mapping could not be ended beside a forward

**Mended.**

**Found by** an independent test of features together.

**How it showed.** Once an operator had forwarded the same inside port, the mapping's deletion was refused, and its port stayed open.

**Cause.** `lease` answered from the policy's forward before it looked for a lease.

**Fix.** It looks for the lease first.

**Test.** `pcp::a_mapping_is_renewed_and_ended_beside_a_forward_of_its_inside_port`.

**Cost.** None.
