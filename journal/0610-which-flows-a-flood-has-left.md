# 0610: Which flows a flood has left

## Problem
Two promises meet. No live flow is evicted for a caller. And after a flood at an open port, callers get in within seconds, though the flood's flows have taken every place.
Any silent, unanswered flow from outside was taken for a flood's. A sender of syslog is just that, so one refused caller [ended one](bugs/mix-one-refused-caller-ends-half-of-the-one-way-flows.md), with no flood at all.

One such flow cannot be told from one of a flood. Only its company can: when it opened, and what else came then.

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| End nothing | It keeps the first promise, and deletes code. One second of flood then shuts a port for five minutes |
| Let callers in beyond the limit, one for each silent flow | No flow ends, but the limit would be twice what it says, and a slow scan would take that too |
| Spare flows that have had several packets | A flood that repeats its ports would keep its places, and a sender's first datagram is still unsafe |
| Go by the table alone: flows that opened in a burst | It needs no memory. But 2,048 senders that start together are a burst, and one further sender would end one |
| Mark the flood's flows in their records | It outlasts a failover. But the first refusal comes after they have opened, so marking takes a walk, which a failover can precede. TCP's record has no spare bit |
| A replicated record for each flood | It too outlasts a failover, but dropped packets would write to the log, in a new format |
| **The owner remembers when it refused, and the table says when each flow opened and last sent. A new owner goes by bursts for the time before it** | Chosen |

## Wrong guesses
- That a flood has many refusals. The first rule asked for ten different callers refused in a second. An independent test's flood was 22 callers for 20 places. What counts is the run of callers that ends in a refusal.
- That refusals can be counted in packets. One refused stream of a hundred packets a second is not a flood, so callers are counted, in 64 bits of their hashes.
- That the newest flow of a flood is the surest. If real callers crowd in after it, they prolong it, and would end each other. The flows from where refusals began go first.

## What is left
- A real one-way flow that opens within 100 ms of a flood, or during it, and sends nothing after it, is taken for the flood's.
- After a failover, so are 32 that opened within 100 ms and have been silent since the takeover, if a caller is refused. A flood that took fewer places than that is then not cleared.
- A scan of under ten callers a second was not a flood. [0614](0614-a-flood-is-a-spell-of-refusals.md) changed that, and what an owner keeps.

## Cost
A refused packet costs a hash more. An owner keeps 16 bytes for each second with a new refusal, up to 256 for each full quota, for an hour.
