# Active FTP stalled after two thousand files

**Mended.**

**Found by** an independent test of homes' gateways and PCP.

**How it showed.** A mirror's 2,047th command was edited and counted as a success, and its call was dropped for the quota.

**Cause.** Each invitation stayed for its minute after it had served. It was admitted against the whole `flow_limit`, and its call against half.

**Fix.** The call takes the invitation's record, and so its place in the subscriber's own quota. It needs no other room. See [0550](../0550-an-invitation-is-a-flow-that-one-call-takes-over.md).

**Test.** `gateways::a_call_takes_the_place_of_its_command_in_the_subscribers_own_quota`.

**Cost.** None.
