# 0034: Rules that differ between nodes, partitions, lost routers and etcd's bytes

An independent check showed each of these on a lab of four nodes. The figures are from one run of its cases, with 200 flows. The defects that it found and that
are not mended are in [the known issues](../docs/reference/known-issues.md#known-issues).

## A node whose file has other rules

Until the first `keel apply`, each node went by its own file. One that was restarted with a rule missing let forbidden flows pass, and nothing warned of it.

| Option | Why not, or why |
|---|---|
| Compare the nodes' rules in `keel status` | The wrong verdicts would go on until someone looked |
| Put a digest of the policy in the charter, and refuse a node that differs | The error is clear. But a cluster that was stopped to have its files edited could not start, and `keel apply` needs a running node |
| **The first node stores its policy in etcd, as version 1** | Chosen. It is what happened after the first `keel apply` anyway, so there is now one way to get a policy instead of two. A lost or damaged first policy is noticed and restored like any other |

The price is that editing the files and restarting no longer changes the rules, and that the first node to start wins. So `keel status` names the nodes whose files differ, until the first `keel apply`.
After that the files are expected to be out of date. A file with another pool is still refused until then.

## Two zones that lose each other

The zone with etcd's majority took every shard. The other zone's nodes heard each other, so they stayed in the routes, and three flows in four stopped.

| Option | Why not, or why |
|---|---|
| Leave the routes as soon as no shard has all its holders in contact | Weighed, not built. The side that is about to take the shards is in that state too, and so is every survivor of three nodes with three copies |
| **The same, once it has lasted longer than a failover** (two timeouts and 500 ms) | Chosen. An owner that is in contact with its backups is never withdrawn, so no shard that works is given up. 200 of 200 flows work, also when only the workers' datagrams are lost, or only the large ones |
| Leave the routes when fewer than half of the shards are within reach | It would also help where both sides keep shards. But a node cannot tell a partition from deaths, and after those it would stop the shards that still work |

So a partition that leaves shards on both sides still stops most flows: 54 of 200 worked with no zones, and 50 and 53 with two zones that both reached etcd, and raced each other for the shards.
Mending the second takes one decision for the whole cluster, where today each node decides for its own shards.

`shards_stalled` was 0 throughout, since every log was being committed. It now also counts a shard if a node that has BFD up cannot reach any of its holders, even by way of others. In those three runs it was 24 of 24.
Our first version asked only about the owner, and failed the lab's test of a stuck worker: that node sends no heartbeats, but its other workers' shards forward.

## A node without routers

**Losing them** was treated as a drain, which fills a third copy before it hands over, two shards at a time. But a draining node forwards meanwhile, and this one does not. It now swaps roles with the complete
backups that it has, and they make the copies. With 600,000 flows on the node, the outage is 0.4 s, of which 0.3 s is the wait before the routers count as lost. A shard that is being copied at that moment still waits for
the copy, so that a planned handover happens only in the states that the model check covers.

**Starting without them**, a node counted as routed for the 4 s that BFD may need, and was made an owner. Counting it as unrouted from the start is one line. But the nodes of a new cluster would then hand their shards to
whichever had BFD up first, and so would any node that had left the routes for a moment. So there is a third state: a node that awaits its routers keeps what it has, and is given no more. No flow is cut.

## A value that was put back with etcdctl

That adds a newline. A swap compared etcd's bytes with the old value encoded afresh, so it never succeeded again: the shard could not fail over, and a node with such a registration could not start or drain.

| Option | Why not, or why |
|---|---|
| Count a value as unreadable unless it encodes to the same bytes | Failovers would wait for an operator to run `keel restore-map`. A registration that lacks an optional field would count as damage too |
| Keep the bytes that were read | Entries also come from peers' heartbeats, which have no such bytes |
| **If a swap finds the expected value in other bytes, repeat it with those** | Chosen. A swap reads its keys back anyway. It is still conditional on the value that it replaces (rule 6), and costs one more round trip, once |

## BFD over IPv6

The routers' filter was a `table ip`, and BIRD reads BFD over IPv6 on the same thread, so one subscriber's flood ended every node's session. It is now a `table inet`, and drops all BFD and VXLAN over IPv6.
