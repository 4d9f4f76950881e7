# A router's certificate could write the policy

**Mended.** Found by a review of the bounds of trust. `keel steer` only reads, but its certificate was a node's. With it, `etcdctl put` succeeded, and so would Raft's own messages at the peer port.

**Fix.** `keel certify --router` makes one that etcd refuses, and the attendants pass its reads on. See [0651](../0651-whom-etcds-guards-believe.md). A certificate that was made earlier stays good until the authority is replaced.

**Test.** `etcd_trust::a_routers_certificate_steers_by_whichever_members_there_are_and_cannot_write`.

**Cost.** A router's watch passes through one more process on each member's server.
