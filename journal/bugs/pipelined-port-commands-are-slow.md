# Pipelined `PORT` commands are slow

**Open.** It is in [the manual](../../docs/features/gateways.md). [An independent check](../independent-check-of-lanes-and-features.md) found that eight in one segment take 13.5 s.

**Cause.** The gateway remembers one edit, until the server has acknowledged it. It cuts the segment before a second, and the client sends the rest again after a timeout that doubles.

None of these was built:

| Weighed | Why not |
|---|---|
| Several edits in the stream's 80 bytes, as offsets and ports | About six fit. A full segment has fifty, so the doubling only begins later |
| Repeated acknowledgements, to draw a fast retransmission | A sender that uses SACK does not count those that have no new block |
| One edit for the whole segment, worked out again from each retransmission | It must come out the same, though a port may have been refused or ended meanwhile, and the client may cut the segment elsewhere |
| A record for each edit | It would work. But it is a new kind of record, with a bound and an expiry, for a client that does not wait for the answer as RFC 959 has it |

**Test.** `open_bug_several_commands_in_one_segment_pass_together`, which is expected to fail.
