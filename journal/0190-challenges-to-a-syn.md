# 0190: Challenges to a SYN

## The problem

Many guards against SYN floods answer a first SYN with a SYN-ACK whose acknowledgement is wrong on purpose. A real client resets it, and is let in from then on. An answer to an old copy of a SYN looks the same (RFC 9293, section 3.5).
Keel dropped it, so such a site could not be reached. A lab case with the host's own TCP showed it; the same challenge as a bare acknowledgement passed.

## The options

| Option | Verdict |
|---|---|
| Pass it as it is, as Linux does if it acknowledges too little | Keel cannot know that it is wrong. If a late SYN has displaced the client's, the true answer looks like this. The client would take it and never send its SYN again, and all its segments would be dropped. Today that drop is what mends the record |
| The same, and believe the client's next segment | The record has no room for the numbers and the scale of an answer that is probably false. A forger could fill the places of former connections with them |
| The same, only while the flow has seen one SYN | It needs a bit that the record lacks, and leaves used ports out |
| Send the RST in the client's name | It would pass the guard's test for any forged source inside |
| **Take the SYN flag off** | Chosen |

These were weighed, and only the last was built. A client in SYN-SENT checks the acknowledgement before it looks at SYN (section 3.10.7.3), so it sends the same RST. If the acknowledgement is right after all, it ignores the segment and sends its SYN again.
What passes is a segment that passed before, on the same terms, so a blind forger gains nothing. No record changes its meaning, and two releases can serve a flow in turn.

## Cost

Only a dropped packet is looked at again. A capture inside shows a bare acknowledgement with a SYN's options.

## The rest of the kind

`tcp_challenges::` tries six wrong numbers in both forms, crossed challenges, a handshake that is reset or closed and begun again, a refusal, silence and a shut window. Each runs in seven ways, from both sides, on new, closed and forgotten ports, with a takeover after each segment.

One case is left. A caller's SYN that *waits*, because its ports have a closed connection on another external port, is opened only by a true answer or a refusal. A challenge from the subscriber is dropped until that connection has timed out.
