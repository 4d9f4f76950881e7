# nat-pending-syn-never-lapses

## How it showed
An independent check of [`nat-inbound-reuse-hangs`](nat-inbound-reuse-hangs.md) and [`nat-cookie-challenge-dropped`](nat-cookie-challenge-dropped.md) found three faults that came with those fixes.

1. After one unanswered SYN from inside, any blind acknowledgement got in and prolonged the dead connection by `timeouts.tcp_s`, again and again. So did the subscriber's RST in reply.
2. A late copy of a SYN left a quiet connection open for hours to a blind SYN-ACK or RST, which needs 2^26 tries, or 2^16 after Fast Open.
3. One late SYN of an earlier attempt, and its refusal, gave a live connection the short timeout.

## Cause
A segment that passed only for a pending SYN's sake counted as fitting the connection. The note had no age. And a refusal needed less proof than an answer.

## Fix
Such segments have verdicts of their own, `Stranger` and `Refusal`, and so prolong nothing if they could be blind. The outside may answer, refuse or challenge a pending SYN only within 10 s of the packet
that last prolonged the flow, which the deadline gives. A refusal is believed only where an answer would be, and otherwise passes and ends nothing.

## Test
`tcp_reuse::blind_segments_do_not_prolong_a_dead_connection_whose_syn_is_pending`, `the_outside_has_only_seconds_to_guess_at_a_pending_syn` and
`tcp_ignored::a_late_copy_of_an_earlier_attempt_and_its_refusal_end_nothing`. Each was seen to fail without the fix.

## Cost
On ports whose old connection is held, an answer that comes over 10 s after the latest copy of the SYN is dropped, and the SYN must come again. A forgotten connection keeps its timeout if a
SYN behind its numbers is refused at once. The odds of a guess within the 10 s are as they were.
