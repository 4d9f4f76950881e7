# A mapped port's new flows stay on an excluded address

**Open.**

**Found by** an independent test with real clients.

**How it shows.** After an exclusion, a subscriber's new flows are to use another address at once. Those from an inside port that has a mapping go on leaving from the old one: until a PCP mapping is renewed or ends, and for as long as an endpoint-independent mapping has any flow.

**Cause.** An inside port has one mapping, which its open flows and its peers rely on, and `grant_afresh` joins it wherever it is.

**What a fix takes.** The old mapping has to stay for its open flows while the port gets a second, so a mapping's inside key can no longer be the port alone. None was built.

**Test.** `open_bug_a_mapped_ports_new_flows_leave_an_excluded_address`, which is expected to fail.
