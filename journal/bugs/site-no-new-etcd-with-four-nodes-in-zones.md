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

## A second attempt
A guard can go only by the servers that are back, and by the agent's "off". Those are the same in both stories, byte for byte, whatever Keel writes: n0 and n3 write nothing once they have lost power, and n1 is a copy from that moment.
So no note, clock or further message can tell them apart, and one of these three must go:

1. `keel apply` succeeds while a zone is down.
2. One old disk loses no confirmed policy, in a cluster that had lost no shard.
3. This site serves again with no operator.

| Option | Why not |
|---|---|
| Give n3 a vote too | Three of four disks would do, but etcd would stop whenever that zone fails. It gives up the first, and every failover with it |
| Found the etcd, and open no flow until an operator confirms the policy | Nobody is served either |
| Keep the policy's version outside the servers | Keel has no such store. An agent may only ask for the power |

Giving up the first costs something at every loss of a zone, and the second gives a wrong verdict unnoticed. The third costs time, after two faults, and the guard says why. So it stays, with its expected failure.
