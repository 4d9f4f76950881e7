# A change of customer

## The problem

To end one subscriber's flows, a node walked its shard's whole table, and then ended what it had listed. At 1.7 million flows a node that took up to 15 s. Callers opened flows behind the walk.
And a prompt message ended *all* flows, by then also the next customer's.

## Finding a subscriber's records

Only the last was built. The other figures are estimates.

| Option | Memory for a slot | As a flow opens and ends | For a change |
|---|---|---|---|
| A generation in each flow, which packets compare with the subscriber's | None, but no bits are free | Nothing | A second miss of the cache for every packet |
| A tag of 16 bits for each slot, searched with SIMD | 2 bytes | One store | 2 MB for a million slots. It still grows with the table |
| The subscriber's blocks of ports | None | Nothing | No index leads from a port to its flows, and a firewall has no ports |
| The lists of sleepers, closed connections and shared ports, with a fourth for the rest | None more | A flow changes lists as it closes | Four searches, in lists that other searches turn |
| **A list for each subscriber** | 8.25 bytes | Two links each time | Its own records, and those of any subscriber with the same hash |

A table has the lists only if it has room for sessions. That is one of its dimensions, so a policy that adds `subscribers.max_sessions` makes the tables anew anyway, and no code switches them on.

A step reads one record and ends it in the same transaction, and a worker takes 512 steps at a time. New records join the end of the list, so the walk catches up with callers, and no fence against new flows is needed.
The first version took 128 records in a transaction, and the test of all settings refused it for writing over 4 kB at once.

## The fact that tells two customers' flows apart

The exact fact is when a flow was opened. It needs about 22 bits, and a TCP flow's record has none: the ten of its credit are lent to the tracker, and the counts would wrap at 67 million packets.

| Option | Verdict |
|---|---|
| Judge promptness as the flows are ended | A Stop that waited becomes a late one. The next Start then ends "the rest", which by then is its own customer's |
| Each copy notes when it saw a record come | A copy that catches up notes times that are too late, and a new one knows nothing. That would spare the last customer's flows |
| **The owner notes when it opens a flow**, in 4 bytes beside the table | Chosen. A time that is there is exact. A flow without one is older than this owner |

So a prompt message ends what was *opened* before a time, and may wait for as long as it must. If the shard has changed owners and the message has waited over two seconds, it goes by silence, as a late one does.

## Backups note the time too

To leave the times to the owner was wrong. A message waits because a node has failed, so the times were missing just when they were needed, and two bugs came of it.
The objection to the second option was a copy that catches up. But a batch says whether it was committed when it was sent. If not, its packets are still waiting, and the time of its sending is that of the opening.
So a complete backup notes that time for such batches, and none for the others. To keep the account after every Stop was the simpler fix, but the next Start would then end the flows that its own customer had just opened.

A copy that was filled or resized after a flow opened still does not know when. There a Stop that waited leaves a busy flow until the next prompt Start, and a Start that waited leaves it for as long as it is busy.

## What it gained

Three nodes with 1.7 million idle flows each, on four CPUs, in the `quick` profile. Each row is one run.

| Changes a second | Fault | Median answer | Slowest | Next customers that lost a flow |
|---|---|---|---|---|
| 20 | None | 0.03 s | 0.1 s | 0 of 300 |
| 200 | A node that takes no RADIUS is killed, with a failure timeout of 200 ms | 0.03 s | 0.3 s, and 99% within 0.05 s | 0 of 1,600 |

## What is left

[Later work](0641-a-late-change-of-customer.md) has mended most of this.

`former_timeouts` stays. A late message must spare a flow that the subscriber has used since, as the manual promises, and only the deadline says that. It must also work on an owner that is newer than the change.
The time of opening now overrules it in one direction: a flow that this owner opened after the change is never ended. A flow that only its far end keeps busy still outlives a late Stop, until the next prompt Start.
To tell that apart takes the time of the subscriber's last packet, which every outbound packet would have to write and replicate.

`keel flows kill` and blackholes [shut a port first](0640-shutting-a-port.md), and so does a handover now.

What the lists cost a cluster with sessions has not been counted in instructions.
