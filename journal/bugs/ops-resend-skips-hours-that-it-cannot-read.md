# `keel resend` skips an hour that no node can read

**Mended.**

**Found by** an independent test of the operator's tools. With an archive that was not mounted, it sent nothing and exited with 0.

**Cause.** A listing left out any hour that could not be read, which suits only the scrub.

**Fix.** A listing marks such an hour. The scrub drops the mark, and `keel resend` counts the node as unread.

**Test.** `a_node_that_cannot_read_an_hour_of_the_period_counts_as_unread`.

**Cost.** None.
