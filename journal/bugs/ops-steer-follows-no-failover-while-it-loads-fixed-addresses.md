# `keel steer` followed no failover while it loaded fixed addresses

**Mended.** An independent test of the latest fixes added 28,672 addresses of 1:1 NAT, and then parted the cluster. A third of the other subscribers' flows were lost, since the marks stayed as they were. 65,536 addresses took two minutes.

**Cause.** They went into a map of intervals, which `nft` reads back whole for every command, and the agent took no update from etcd until it had loaded them all.

**Fix.** There is a plain map for each length of prefix that is in use. The agent loads them a command at a time, and only while no update waits.

**Test.** `a_shard_gets_its_new_owner_while_subscribers_wait_to_be_displaced`.

**Cost.** The router makes one look-up for each such length, which is one with only 1:1 NAT, and none without fixed addresses.
