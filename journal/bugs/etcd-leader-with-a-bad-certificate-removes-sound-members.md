# A leader with a bad certificate removed sound members

**Mended.** An independent test of [the sealed guards](../0651-whom-etcds-guards-believe.md) renewed the leader's certificate with a file that lacked the key. After `etcd.remove_after_s` a sound member was removed, with no word of why. So it was when all certificates expired.

**Cause.** Each call needs a handshake, while the members' own connections go on. The attendant took its own failure for the death of both peers.

**Fix.** A leader shows that a majority runs. While fewer than that answer, no member's time out is counted. A guard also says that it cannot use its files.

**Test.** `etcd_trust::no_member_is_removed_while_no_guard_can_prove_who_it_is`.

**Cost.** A member whose own server alone has a bad certificate is still removed, unless it leads. It could make no new connection either.
