# A late Stop ends the next customer's flows

**Fixed**, by [making sessions records](../0360-sessions-as-records.md). The lab's `sessions_outlast_the_nodes_that_heard_of_them` failed in all three ways before.

The record of clients showed it with radclient, after one node of four had restarted: for 10 and 11 of 40 subscribers in two runs, and for none with no fault, or after a kill alone.

A shard's holders told a repeated or late Stop from a first one by the last two sessions of each subscriber (`keel-cgnat/src/node/radius/sessions.rs`). That was a cache, and a new copy was not given it. So:

1. A's session stops, and B's begins at the same address.
2. The shard goes to a node that held no copy of it then, by a move or by two failovers.
3. A's Stop comes again, or for the first time, before any further message about B.

The new owner ends all the flows of that address, which are B's. The reverse happens too, and as often: if A's Stop is missing and B's Start comes after the move, A's flows stay open, and their traffic reaches B. A node also forgets sessions when it has twice `subscribers.max` of them.

The cause is state that decides a flow's end and is not in a record. The fix is to keep the sessions as records of the shard, so that every copy has them. Ending only the flows that have been silent since the Stop's own time would cover just the Stops that a BNG dates.

The same record showed a third case, which needs no move. A Stop of an unknown session is taken for a late one unless it began over two seconds after the known one. With A's Stop and B's Start lost, and A's last message 1 s before B began, B's Stop ended no flow for 40 of 40 subscribers. With 4 s it ended them.
