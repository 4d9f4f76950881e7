# A flow that is refused ends its neighbours' dormant flows

**Mended.**

- **Found by** an independent test of the core under faults.
- **What was seen.** After one kill, on an address that was down to its reserve, one flow of a greedy subscriber ended all its neighbours' dormant connections, and was refused all the same.
- **Cause.** Sleepers gave up one block after another, and the flow was tried again after each. Nothing asked how many it would take before the reserve admitted that subscriber.
- **Fix.** The need now says how many blocks are lacking, and none is freed unless that many are found. If a search reads as much as it may, and most of that could give way, it goes ahead.
- **Test.** `sleep::neighbours_give_way_to_a_greedy_subscriber_only_if_that_gets_it_a_block`.
- **Cost.** Such a subscriber's search is made again for each of its flows, out of the half of the worker's budget that others can do without.
