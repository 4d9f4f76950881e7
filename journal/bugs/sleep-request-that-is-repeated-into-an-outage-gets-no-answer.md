# A request that is repeated into an outage gets no answer

**Mended.** It was in no release.

**Found by** an independent test of the latest fixes. A flow that was open before an outage loses the outage's time if its subscriber sends again. Release 0.3.0 gives it that time.

**How it shows.** 20 subscribers each send a datagram, which arrives. The outside router is then lost for 7 s, with a timeout of 4 s. Each subscriber sends once more, 2 s into that. The servers answer 2 s after the router's return.

- Expected: The answers get in, as they do if the subscribers stay quiet.
- Got: None does. To send a packet has made the flow end sooner. Control: the subscribers stay quiet.

**Cause.** `Fault::was_only_tried` went by a flow's last packet. So it also took flows that were opened before the fault, and whose packets had arrived, for ones that were [only tried in it](full-outage-revives-every-flow-that-was-tried-in-it.md).

**Fix.** A flow that opens while routes are lost notes the time. An unanswered TCP record has room for that after all, in the sequence number of the end that has sent nothing. Release 0.3.0 ignores both places, so no format changes.

**Weighed.** A single bit would have to be cleared when the fault ends, or a one-way flow that was opened in one outage would get nothing for the next.
To give time to the tried flows that are still within their timeout makes three times the usual flows, where the manual promises two: those from before, those, and the new ones.

**Test.** `partial_outages::only_the_time_of_its_opening_shows_that_a_flow_was_only_tried`, which failed without the fix.

**Cost.** A flow's first packet looks whether the shard has any cut.
