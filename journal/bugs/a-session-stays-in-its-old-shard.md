# A subscriber that changes shard leaves its RADIUS session behind

**Found by** radclient on a running cluster, and by a reading. It is open.

**Cause.** A deterministic layout or 1:1 NAT can move a subscriber to the shard of its address. Its session is a record of the old shard, and no record moves between shards.
Until the next report the new shard knows nothing of it. A repeated Stop of the previous customer then ends the present one's flows, and a Start whose Stop was lost may end none.

**What to do.** Have the BNG send an Interim-Update for the prefix after `keel apply --rejudge`.

**A fix** would have the node that takes a report ask the old shard, for as long as a session's record lives. There is no test yet.

The test of all settings together met it at 6 of 100 seeds while its story kept `customers` by name alone. It keeps them by shard too, until this is fixed.
