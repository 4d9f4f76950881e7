# When a flow was last used

## The problem

A late RADIUS message ends the flows that have been silent since its time. A record has no room for the time of its last packet, and [its deadline does not always tell](bugs/a-late-stop-after-an-outage-ends-no-flow.md).

## After a fault

Only the last was built.

| Option | Verdict |
|---|---|
| A credited flow counts as silent | A Stop that is repeated after an outage would end the present customer's idle flows |
| Put such flows to sleep | It shuts the present customer's far ends out, against the second promise |
| The shard remembers when its last outage began | Exact only for one whole stop that began before the message's time. Packets pass during a partition or the loss of some routers, and the notes to the copies would need it too |
| The low bits of the deadline | Five bits at most, so the time is out by 30% |
| **Bits of the count of packets** | Chosen. It is exact for each flow and each kind of fault, and is replicated with the deadline |

Bits 38 to 47 of that count are already lent to TCP's tracker while a segment is resent in pieces. They now have the time gained, in quarters of a second, as a floating-point number that reaches 68 minutes.
A deadline's lowest bit says whether a fault or a packet set it, and so whether they hold. So no packet clears them, and the fast path is unchanged. The count begins again after 2^38 packets, in place of 2^48.
The simulator's aged flows began just short of 2^47 packets, so seven of its tests failed once this had landed. They now begin short of 2^37.

Every error is towards keeping a flow: the rounding, a gain of over 68 minutes, and a connection that has those bits on loan.

## After a change of timeouts

A record does not say which timeout set its deadline.

| Option | Verdict |
|---|---|
| No flow counts as silent from before the timeouts last changed | Built first. It spares the present customer, but [left the last one's flows](bugs/a-late-stop-across-a-change-of-policy-ends-no-flow.md) |
| The policy has each former set of timeouts with its period and its classes' members | Exact, but the members can be most of a policy, and its steps are made before the operator consents, so their times are too early |
| **The policy has only the former sets** | Chosen. Each set gives one time for the last packet, and the latest that is possible counts |

A time is impossible if it is in the future, or if its set was out of force by then. For that each worker notes when it took other timeouts, and a node that starts takes the time of the policy's last change, which is no earlier. A minute is added for an earlier owner that took the policy later.

So a former customer's flow still stays if its last packet, plus the difference between two timeouts, falls between the handover and the late message. A packet of the next customer could mostly have left the same record.
The periods would tell a few more apart, chiefly after a timeout was lowered by some seconds.

Only a policy with `subscribers.max_sessions` remembers, so format 15 and other clusters store nothing new. The first such policy notes its time, and no silence counts from before that.

## The excuses of the test of all settings

Each use of an excuse for 1:1 NAT, layouts or sleep was printed, in 300 stories with faults.

| Excuse | Needed | Now |
|---|---|---|
| Customers are kept by shard, and the story ends a moved subscriber's untranslated flows | | Removed. [They hid a bug](bugs/a-session-stays-in-its-old-shard.md) |
| A 1:1 subscriber whose port is not free yet is refused as `Quota` | Never. It was `PoolFull` all 6 times | Removed |
| An ended flow may overflow again though its range has room | Never | Removed |
| A sleeper ends early in a block that a layout or 1:1 NAT gives to another | 12 times | It stays, since the block is the other's, as a forward's is. The guarantees named only forwards, and now name these too |
