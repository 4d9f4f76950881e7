# A prompt Stop that waited leaves a stream for good

**Open.**

**Found by** an independent test of the latest fixes. A prompt Stop that has waited for a paused node leaves the last customer's busy flow open, and the next customer's Start does too.

**How it shows.** A server streams to Alice. The node that owns her shard and takes the BNG's messages is paused for 6 s, and her Stop comes meanwhile. The BNG repeats it to that node every 3 s. Bob gets the address 4 s after the answer.

- Expected: The stream ends with the answer to the Stop, or at the latest with that to Bob's Start.
- Got: Both are answered, and Bob gets the stream for as long as its server sends.

**Cause**, by reading. `is_former` (keel-functions/src/middlebox/handover.rs) goes by silence for a flow that is older than its shard's owner, once the message has waited. But `Session::after` (session/mod.rs) has taken the Stop for one that ends everything, and stores the account as `NOBODY`. So the next Start ends only silent flows, where after a Stop that says it is late it ends the rest.

**Test.** `acct-prompt-stop-that-waited-leaves-a-stream-for-good`, which is expected to fail, in `open-bugs/cases`.
