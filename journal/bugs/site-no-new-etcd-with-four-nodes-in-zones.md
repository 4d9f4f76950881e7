# site-no-new-etcd-with-four-nodes-in-zones

## How it showed
Found by an independent test of a site's procedures. Four nodes in three zones lost power, and one stayed off. No new etcd was founded, though the manual excepted only three nodes, or one of two zones.

## Cause
The guard wants, for each disk of etcd, a shard whose nodes are all back and on other servers. With four nodes that leaves two servers, and no shard has just those if they share a zone, or if there are three copies.

## Why the guard still waits
Let n0, n1 and n2 be the members, and n0 and n3 share a zone. Two stories end with the same three disks:

1. n0 and n3 lose power, and a moment later n1 and n2. n2 stays off.
2. n0 and n3 lose power, and n1's disk is copied at that moment. n1 and n2 have a majority, and two zones, so they carry every shard, and `keel apply` succeeds. Then they lose power too, n1 comes back with the copy, and n2 stays off.

In the second, only n2 has the policy. So any rule that founds an etcd in the first loses a confirmed `keel apply` to one old disk in the second.

| Option | Why not |
|---|---|
| Have `keel apply` wait for more than half of the nodes | No policy could be changed while one of two zones is down, which is far likelier than this |
| Compare the times of the nodes' last notes | It narrows the second story to copies made within seconds of the first loss, and does not rule it out |
| Found the etcd anyway | It trades a wrong policy for time |

## What changed
Only the manual, which now gives the true condition. Such a site still needs the operator's signal.
