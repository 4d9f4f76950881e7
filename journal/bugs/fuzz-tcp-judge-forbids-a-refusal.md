# fuzz-tcp-judge-forbids-a-refusal

## How it showed
`make fuzz` failed on the target `tcp`: "a segment far outside the window passed". The input is the third in `crates/keel-fuzz/corpus/tcp.bugs.hex`.
The subscriber's SYN has three different answers, and it acknowledges the second. The third is kept as a former connection that has not opened.
The subscriber then sends an RST with a sequence number far from all others, which acknowledges exactly that third answer. It passes, outwards.

## Cause
The judge was wrong. Until a handshake is complete, an RST that acknowledges a SYN refuses it whatever its own number, as an end that has only sent a SYN would take it (RFC 9293, section 3.10.7.3).
The judge allows for that by judging nothing until a connection is established. But from then on it judged every segment as one of that connection, although a flow may keep other handshakes beside it.
Nothing came in from outside, and the open connection was not touched.

By reading, neither of the last changes is the cause. The judge's excuse for a waiting SYN, which had been narrowed, never applied here, and the rule for a lost RST concerns only the outside.

## Fix
The judge lets such an RST pass only if it comes from inside, acknowledges a SYN-ACK that has passed, finds a record that is opening or reset, and leaves as many connections established as it found.
The number must be exact, unless the outside has sent data or a FIN. Then it has the judge's usual allowance of 128 KB. Every other segment is judged as before, and so is everything from outside.

## Test
The input failed before the change, and passes now. So do 1.2 million random scripts of one SYN, several answers, data and RSTs. A few in a million had failed while the allowance was only for data on a SYN.
`tcp_former::a_refusal_of_another_answer_passes_only_from_inside_and_leaves_the_open_connection_alone` pins Keel's verdicts, which have not changed.

## Cost
None to the system. By reading, the judge would still object to the refusal of a kept handshake that the outside began, or that had Fast Open data of the outside's. No input has shown that.

## Independent check
The old judge was wrong. The RST belongs to a handshake that never opened, where Keel goes by what it acknowledges, as the judge itself allows while nothing is established. It only leaves the subscriber.

The new judge was looser than it had to be in two ways, and both are tightened:
- It only counted the established connections, so the RST could have moved the numbers or the deadline of one. Their records must now be the same, byte for byte.
- Any data from outside, even the open connection's, gave every answer the allowance of 128 KB. Now the data must have ended that near to the acknowledged number, unless the outside has used Fast Open.

The target's seeds and kept inputs pass. The tighter judge has not been fuzzed.

It still cannot tell which answer belongs to which record, so it would excuse such an RST for the open connection's own answer, if that changed nothing and another handshake was kept. The test in `tcp_former` pins that one as dropped.
By reading, it may also object wrongly if the outside has sent a FIN, or an empty segment ahead of its numbers, in the handshake that is refused. No input has shown that.
