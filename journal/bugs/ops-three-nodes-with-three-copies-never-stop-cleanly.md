# With three copies on three nodes, every stop ends as a crash

**Mended.**

**Found by** an independent test of upgrades. With no fault, each SIGTERM took a minute, and ended with a failover.

**Cause and fix.** As for [a stop beside a node that stands aside](disk-stop-beside-a-node-that-stands-aside-ends-as-a-crash.md): the node waited for a place for its copies that the cluster did not have.

**Test.** `a_node_is_let_go_if_the_cluster_has_no_other_place_for_its_third_copies`.

**Cost.** The shards are on two copies a minute sooner.
