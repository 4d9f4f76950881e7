# A range of forwards waited with no warning

**Mended.**

**Found by** an independent test of homes' gateways and PCP.

**How it showed.** A range whose block a neighbour had dropped its callers, and `keel status` said nothing.

**Cause.** The warning looked only at the forwards that a node takes up by itself, which are those of one port.

**Fix.** `Occupancy::taken_port_of` finds a taken port of a range, by looking only at blocks that are in use. A 1:1 address is two ranges.

**Test.** `one_to_one::a_range_and_a_whole_address_know_when_a_port_of_theirs_is_taken`.

**Cost.** Each status looks at the records of ranges and of 1:1 NAT, in pieces of about 2,000.
