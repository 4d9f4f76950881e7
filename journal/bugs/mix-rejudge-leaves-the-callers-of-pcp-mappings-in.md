# `--rejudge` left the callers of PCP mappings in

**Mended.**

**Found by** an independent test of features together.

**How it showed.** `[pcp]` was removed with `--rejudge`. No flow was ended, and ten callers went on getting in.

**Cause.** A listed flow said only whether its port was a static forward's. One on a lease passed for one on a plain mapping, and the lease itself was spared.

**Fix.** A listed flow says whether a mapping, a forward or a lease has its port. `Plan::may_lease` decides for the last, for the lease itself, and for a first packet.

**Test.** `pcp::rejudging_ends_the_mappings_and_the_callers_of_those_who_may_have_none`.

**Cost.** None.
