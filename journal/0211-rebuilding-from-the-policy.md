# Rebuilding a cluster from its policy

A subscriber's shard follows from the size of the founding pool, and an added address's shard from the order of changes. `keel policy show` printed neither. So a cluster that was founded on its output moved nearly every subscriber, and its forwards were dead.

| Option | Outcome |
|---|---|
| Make placement a pure function of today's pool | No flow may change shard, so a running cluster could not follow it |
| Print the list of changes, and replay it | Ties every later release to today's way of dealing addresses |
| **Print the result, as `nat.placement`** | Taken. It is four fields that the policy already stored |

The table is read when a file founds a cluster, and when a cluster whose policy was lost is given its addresses again. Otherwise `keel apply` ignores it, so a stale one moves nothing. It is printed only once it says something, so most files stay as they were.

Writing this showed the cause of another bug. A file with `nat.exclude` was first planned with its whole `nat.pool`, and then with the pool less the excluded addresses, which is what a policy stores. A named pool's addresses were dealt by the first plan's shards, and checked by the second's. The plan is now built from the policy both times.
