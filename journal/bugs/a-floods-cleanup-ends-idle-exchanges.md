# A flood's cleanup ends idle exchanges

**Fixed.** Found by reading the cleanup against rule 9. The lab's `idle_exchanges_outlast_a_flood_whose_end_only_the_last_owner_saw` shows it.

After a flood at an open port, the owner ended the less credible half of the subscriber's silent flows from outside. Answered UDP flows came last, but were among them. So where real idle flows outnumbered the flood's, some ended before their timeout, with default settings.
It also ended half-open connections however young they were. And it knew of the flood only in memory, so after a failover within five seconds of its end, callers stayed locked out.

Now only flows that never became exchanges are candidates, and the trigger is a refused caller, which any owner sees.

| Option | Verdict |
|---|---|
| A new caller takes a stray's room in the packet path | No retry is needed. But it takes an index of inbound flows by subscriber on every copy, and during a flood it would evict a real one-way flow that could not return |
| Count a UDP flow with one packet each way as a stray, as Linux does | That is just what a real client that waits for a push looks like. The price of leaving it is that a flood which the server answers holds its places for a timeout |
| Make room when callers are refused, if it would last a second | Chosen. It replaces the peak, the quiet time and the threshold. Every refusal is now counted, where one in 13 was, since a lone caller must be noticed |
