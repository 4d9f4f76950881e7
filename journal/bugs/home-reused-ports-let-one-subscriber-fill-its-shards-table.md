# Reused ports let one subscriber fill its shard's table

**Mended.**

**Found by** an independent test of the latest fixes.

**How it showed.** A subscriber with 64 ports opened and closed thousands of connections. It took a record for each, and a neighbour's flows were refused.

**Cause.** The records that remember a server's TIME-WAIT counted in no limit of the subscriber's.

**Fix.** It has at most four for each of its other records, and none is made that would take it beyond `closed_limit`. To count them only in that limit would not do: by default it allows 16,384, whatever `block_limit` is. To refuse the connection instead would stop a subscriber that visits many different servers.

**Test.** `what_is_remembered_of_reused_ports_stays_within_the_subscribers_limits`.

**Cost.** Beyond that a port is reused without a record. So a subscriber that uses each port over five times in a minute can still meet a server's TIME-WAIT, as in 0.3.0.
