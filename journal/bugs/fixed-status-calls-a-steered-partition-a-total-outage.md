# The status called a steered partition a total outage

**Mended.** An independent test of fixed addresses parted a cluster with `direct` steering in two. All shards forwarded, and all were called stalled.

**Cause.** Any node in the routes that could not reach a shard's owner counted against it, though steering sends it none of that shard's packets.

**Fix.** Each node says whether it is steered, from format 17 on, and such a node does not count.

**Test.** `a_partition_stalls_no_shard_whose_packets_are_steered_to_its_owner`.

**Cost.** A byte in each answer.
