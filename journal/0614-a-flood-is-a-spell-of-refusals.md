# 0614: A flood is a spell of refusals

## Problem
[0610](0610-which-flows-a-flood-has-left.md) judged each second of refusals alone. An independent test of nine shapes of flood found four after which clients stayed shut out, though 0.3.0 let them in:
[a long one from the same senders](bugs/flood-of-repeating-senders-keeps-the-room-if-it-lasts-half-a-timeout.md), [one of over 256 s](bugs/flood-of-over-256-seconds-is-forgotten.md),
and [a slow one, and one that only just overfills the room](bugs/flood-that-is-slow-or-small-keeps-the-room.md).

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| 0.3.0's rule: any silent, unanswered flow | The simplest, but one refused caller then ends a live flow |
| More seconds, and a gap of 1 s for 100 ms | Each limit only moves. A fast flood would also take the real senders that opened a second before it |
| A flow's own pace alone: it has stopped once it is silent for twice its mean gap | A first datagram has no pace, and after reflectors that take 10 s for a round, clients would wait 20 s |
| The gap from the flows that opened before the refusal | 17 senders that start in turn for 16 places would be a flood |
| **Join the seconds into spells. The refused callers give a flood its pace and its end. A flow's own pace counts only while that end is not known** | Chosen |

## Histories that look alike
| One | The other | Keel takes it for |
|---|---|---|
| A scan of 3 callers a second, of which 16 get in and 16 are refused | 32 senders of syslog that start in turn at a collector with 16 places, in their first round | A flood. Those with under three packets can lose their flows, one for each refusal |
| A scan of 8 a second that stops after 105, for 99 places | 105 senders that start in turn and then have nothing to say | Senders. A few refused callers end nothing |
| 105 reflectors that start at once, repeat and stop | 105 senders that start at once, are busy, and all fall silent when the six refused ones do | A flood |
| A flood of under 320 callers a second that ends before a failover | Senders that started in turn, with none refused | Senders. Only a replicated record of the flood could tell |
| A long flood from reflectors, and then a failover | 32 senders that once started within 100 ms, and have been silent since the takeover | Senders, until they are silent for twice their mean gap |

## Wrong guesses
- That a flow which the outside has kept for half a timeout is a real one. Reflectors keep theirs too.
- That a flood ends with its last refusal. Senders that take turns may stop after the turn of those that got in.
- That the oldest refusals matter least. The flows that have the room opened with the first.
- That a new owner can always go by bursts. In a rerun the shards moved a second into a flood of 300 a second, which is no burst, and clients stayed out. A new owner that finds a flood going on now takes the runs that opened at its pace: `a_new_owner_that_finds_a_flood_going_on_takes_the_strays_that_opened_at_its_pace`.

## What is left
- A flood is forgotten an hour after its end, which matters only with a UDP timeout of over an hour.
- A flow that 0.3.0 has reviewed does not know when it opened, and is never taken for a flood's.

## Cost
A refused packet costs a subtraction and a comparison more. A spell takes 40 bytes, and a flood is one spell where it was an entry for each second.
