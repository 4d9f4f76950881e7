# Stale frames leave a ring if both its ends stall

**Open.** Found by an independent reading of 0.2.0, and shown on three memif nodes. The server was stopped for a second, and was then the first to go on.

| The nodes meanwhile | Packets that left a second late, in five runs |
|---|---|
| Ran | 0, 0, 0, 0, 0 |
| Were stopped too | 2, 1, 0, 2, 2 |

**Cause.** A node spoils the frames that go stale in its sending ring, and can do that only while it runs.

**No fix is possible in the node.** Once it has published a frame it may stop at any instruction, and neither memif nor a card has a field for a deadline. The packets were committed, so no state is at stake.

**Test.** `open_bug_stale_frames_do_not_leave_if_both_ends_of_a_ring_stalled`.
