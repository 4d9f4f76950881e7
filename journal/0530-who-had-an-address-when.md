# Who had an address when

## The problem

The nodes and `keel who` each ordered sessions by rules of their own, and both assumed that sessions at one address never overlap. Real ones do. A BNG reports a session until its keepalives run out,
while another BNG gives the address away. A dual-stack session gets its IPv4 address an hour after it began, and may get it a second time. A BNG counts its ids from the same number after each boot.
Seven bugs came of that, and one of them proved the wrong account with no message lost.

## What was built

`Stay` (keel-functions/src/session/stay.rs) is what a session's reports say so far. It answers two questions for both users: whether a report with the same id is of a later session, and whether another session lies before it,
after it or *around* it. The nodes keep one stay in 44 bytes and must act at once. `keel who` has every report, and may decline to answer. So only that much can be shared, and each adds what it does with an overlap.

| Overlap | The nodes | `keel who` |
|---|---|---|
| An older session's Stop comes later | A dead line: the present customer's flows stay | Neither is proved while both were open |
| An older session's update comes later | It takes the address, and ends only what has been silent since the other's last report. The other takes it back by being reported again | The same |
| An update comes after the other's Stop | It has the address again | Proved from that update on |

The second row cannot be decided. The same two messages come from an old session that has just been given the address, and from a dead line that Keel had not heard of.

## Options for a proof

| Option | Verdict |
|---|---|
| A rival counts from its first message | The bug |
| It counts from when it began, but only if a message of it lies between the two | Wrong if the dead line's Stop comes before the rival's first update, which with hourly updates is the usual order |
| Sessions of one BNG are no rivals, since it knows whom it gave the address | It would save the proofs of BNGs that give out addresses on demand. But one NAS address may stand for several boxes, and a wrong name costs more than a missing one |
| A rival that does not say when it began may have been open always | One update without `Acct-Session-Time` would void a month of proofs. It shows no overlap, and so counts from its first message |
| **No rival was open between the two messages nearest to the time** | Chosen |

The simulated BNGs found two more holes in the first version of that. A rival that was open beside a session was taken to show its end, which left the true holder out of the candidates.
And two updates of a dead line proved it, if the true holder had last been heard of before them. So of two sessions that were open together, one must have stopped before the other is proved.

## Ids that are used again

With stamps, a Start or an age shows a new beginning. A second Stop never does, since some BNGs stamp a retry afresh, and it would end the next customer's flows.
Without stamps, a second Start after a Stop looks just like a late repeat. `keel who` then lists it, and proves it only after an Accounting-On. The nodes believe it only of the latest session:
an Accounting-On names no address, and so reaches no record.

## Two clusters in one archive

A key for the cluster in each line would have left the files of 0.3.0 as they were. The checkpoints in the same folder already name it.
