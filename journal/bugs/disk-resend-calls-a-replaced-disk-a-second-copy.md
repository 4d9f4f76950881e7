# `keel resend` takes a replaced disk for a second copy

**Mended.**

**Found by** an independent test of the log's disks and collectors. `keel resend` succeeds, and says that a dead node's events "came from their second disks", though those disks are empty.

**How it shows.** Two faults. Of four nodes, n3 is down. Another is then restarted with an empty disk, which n3 cannot refill yet. (The case picks the one that had the second copy of n3's flows.)

- Expected: It sends all 900 flows, or fails, as `keel who` answers `gap` when events are missing.
- Got: It leaves out a quarter of them, exits with 0, and says "One node could not be read (n3 ...), so its events came from their second disks". `keel status` says only that n3 does not answer. The flows are still on n3's disk, so a later run would have sent them.

**Cause.** `judge` (keel-cgnat/src/commands/resend.rs) counts only the nodes that do not answer, and takes any node that does for one that has all its files. No node remembers that its disk is new and has not been compared with an absent node's. `Resending::blocks` does not check the events' numbers either, so the same holds for blocks and accounts of over three hours ago, which are not copied while their node is away.

**Fix.** Each node says in [the chronicle](../0630-a-chronicle-beside-the-log.md) since when its disk has been watched, and when all its files were last found on other disks. With one node unread, the command succeeds only if every other disk has been watched since before that, or before the period. A line that is damaged on both disks, or on the one that is left, fails it too.

**Test.** `a_disk_stands_in_for_an_absent_node_only_if_it_has_been_watched_since_that_compared_with_it`, `a_line_that_is_damaged_on_two_disks_is_told_of`.

**Cost.** It also fails if the other node was only restarted, and in an upgrade while a node of 0.3.0 is away. It sends all the same.
