# `keel resend` takes a replaced disk for a second copy

**Open.**

**Found by** an independent test of the log's disks and collectors. `keel resend` succeeds, and says that a dead node's events "came from their second disks", though those disks are empty.

**How it shows.** Two faults. Of four nodes, n3 is down. Another is then restarted with an empty disk, which n3 cannot refill yet. (The case picks the one that had the second copy of n3's flows.)

- Expected: It sends all 900 flows, or fails, as `keel who` answers `gap` when events are missing.
- Got: It leaves out a quarter of them, exits with 0, and says "One node could not be read (n3 ...), so its events came from their second disks". `keel status` says only that n3 does not answer. The flows are still on n3's disk, so a later run would have sent them.

**Cause**, by reading. `judge` (keel-cgnat/src/commands/resend.rs) counts only the nodes that do not answer, and takes any node that does for one that has all its files. No node remembers that its disk is new and has not been compared with an absent node's. `Resending::blocks` does not check the events' numbers either, so the same holds for blocks and accounts of over three hours ago, which are not copied while their node is away.

**Test.** `disk-resend-calls-a-replaced-disk-a-second-copy`, which is expected to fail, in `open-bugs/cases`.
