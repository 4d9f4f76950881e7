# A request that is repeated into an outage gets no answer

**Open.**

**Found by** an independent test of the latest fixes. A flow that was open before an outage loses the outage's time if its subscriber sends again. Release 0.3.0 gives it that time.

**How it shows.** 20 subscribers each send a datagram, which arrives. The outside router is then lost for 7 s, with a timeout of 4 s. Each subscriber sends once more, 2 s into that. The servers answer 2 s after the router's return.

- Expected: The answers get in, as they do if the subscribers stay quiet.
- Got: None does. To send a packet has made the flow end sooner. Control: the subscribers stay quiet.

**Cause**, by reading. keel-state faults/debt.rs, `was_only_tried`, goes by a flow's last packet. So it also takes flows that were opened before the fault, and whose packets have arrived, for ones that were only tried in it.

**Why it stays.** Its cause mends [a worse bug](full-outage-revives-every-flow-that-was-tried-in-it.md). Left to try: a bit in the record, set when a flow opens during a cut.

**Test.** `sleep-request-that-is-repeated-into-an-outage-gets-no-answer`, which is expected to fail.
