# A node that was starting reported a total outage

**Mended.** An independent test of the API and the connectors restarted the node whose file the API used. For some tenths of a second it answered with one node, and all shards stalled.

**Cause.** A node answered commands and scrapes before it had read the other members and the map.

**Fix.** It answers only once its control thread has been given the first whole reading of etcd. Until then a client finds another node, as it does earlier in the start.

**Test.** `a_node_answers_nobody_before_it_knows_the_cluster`.

**Cost.** A node whose etcd fails in just that moment does not answer until etcd is back.
