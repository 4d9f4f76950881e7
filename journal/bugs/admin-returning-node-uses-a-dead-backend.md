# A node that returned used a dead backend

**Found by** an independent test of the commands: 103 of 1,017 connections, over 3 to 4 s. An independent test of the balancer also found that a refused check counted only when the next was sent.

**Cause.** A worker checks only while it owns a shard, and took each backend to be up until it had failed. A dead one has the fewest connections, so it got them all.

**Fix.** A backend is up once it has passed a check, and those that are come first. A worker that knows of none checks at the first SYN, and drops SYNs until one answers or all have failed. An RST fails a check at once.
Not chosen: health in the shards' records, which is a new kind of record and a new format for an example.

**Tests.** `health::a_worker_that_has_not_been_asking_…` and `a_check_that_is_refused_…`. Two older tests now begin with a check, and the rig that sends none has them turned off.

**Cost.** The first SYN or two at each returning worker are sent again a second later. A backend that is added waits for its first check.

**An independent test of the fix** found that a node which wakes from a pause sends its first probes into a gate that never opens, so a first version's wait of 0.9 s was over before it had shards again. It now asks until it knows: `a_worker_whose_first_probes_were_lost_…`.
