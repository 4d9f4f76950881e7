# `keel steer` follows no failover while it loads fixed addresses

**Open.**

**Found by** an independent test of the latest fixes. While `keel steer` loads many 1:1 addresses it follows no failover, so other subscribers' packets go to their former owner.

**How it shows.** With `direct` steering, `keel apply` adds 28,672 addresses of 1:1 NAT. Once it has finished, nodes 0 and 1 are parted from 2 and 3, and the routers still reach all four.

- Expected: Within seconds the router marks each shard for its new owner, as that of 0.3.0 does, and ordinary subscribers' packets pass.
- Got: A third of them are lost. The marks stay as they were while `nft` loads the map `displaced`: two minutes for 65,536 addresses.

**Cause**, by reading. `Marks::displace` in keel-cgnat/src/steering/marks.rs adds 256 elements at a time to a map of intervals, and `nft` reads the whole of such a map back for each command. `Steer::run` (agent.rs) takes no update from etcd meanwhile.

**Test.** `ops-steer-follows-no-failover-while-it-loads-fixed-addresses`, which is expected to fail, in `open-bugs/cases`.
