# 0016: Direct steering with stock software

## Problem
`direct` existed only in the bench, whose generator plays the routers. Real routers need a route for each shard in both directions,
which follows the map, never leads to a dead node, and cannot hold up a node. [`docs/start/steering.md`](../docs/start/steering.md) has the result.

## Decisions
Only the chosen option of each was built. The others were set aside by argument.

**Who says that a node is dead.** Keel's own BFD, which the routers already run. BGP's hold timer takes seconds, and BFD between
two BIRDs stays up when only Keel is paused. Outside, BGP's next hops resolve through static routes that BFD guards. Inside, BIRD
owns a kernel table for each node and the agent only chooses among them. So an agent that is stuck, or has no etcd, cannot steer to a
dead node.

**How a node talks to BIRD.** By an included file and `configure`. A restarted BIRD reads the file and needs no repair. Routes in a
kernel table would need CAP_NET_ADMIN, and a BGP speaker of our own would be much code. The pulse thread stores one number for each shard
and wakes a thread that does the rest.

**Which route wins.** The MED is 2^32 − 1 less the epoch. A pause does not test that, because the paused node's BFD takes its routes
out anyway. The test pauses only the BIRD of a live node, which then gives shards away.

**A mark for each node, not each shard.** Linux walks its rules in order, and there are far fewer nodes. It costs a second look-up:
low 16 bits to shard, and shard to mark. A failover rewrites a few elements of the second map. The first has 65,536, and takes about a second to load, once.

**No key on a router.** The charter in etcd has the pool and the number of shards, which is all that the table of subscribers
depends on. Asking the nodes would work without etcd, but needs the key, and no shard changes hands without etcd anyway.

**Stopping.** The nftables table has the `owner` flag and belongs to one long-lived `nft`, so even SIGKILL leaves plain ECMP.

## What failed
The first version passed no packet. VXLAN's outer packet inherits the mark, so the rule that matches it routed the tunnel into itself.
The mark is now cleared once the inner packet has been routed.

The 65,536 elements first went in as one transaction. With the whole lab on two cores, 4 starts of 5 then had a false failover, and
none of 5 with `ecmp`. We take it that the kernel kept a core for longer than the failure timeout. In transactions of 256 it was none of 8.

## Times
Four nodes and 24 shards in the lab, with no traffic, eight faults of each kind on the nodes in turn. The machine was busy with other
builds and labs (a load of 9 to 12 on 32 cores). Routes were timed by `ip monitor`, and the map and the marks by the logs. A kill is timed from
the start of `keel-lab kill`, which takes some milliseconds to strike. Milliseconds: least, median, most.

| From the fault until | Keel alone paused | Server killed |
|---|---|---|
| the outside router drops the node (BFD) | 34, 35, 44 | 38, 44, 47 |
| the inside router empties its table (BFD) | 33, 38, 43 | 38, 42, 48 |
| the last takeover is in the map | 35, 39, 42 | 41, 45, 62 |
| the last BGP route is in the router's kernel | 36, 41, 44 | 42, 46, 63 |
| the last mark has changed | 36, 40, 43 | 42, 47, 63 |

Both kinds of route follow the map by about 1 ms, and by 5 ms at worst.

## Still open
The router's cost for each packet, and `configure` with thousands of prefixes, were not measured. Without NAT there is no pool to announce,
and `[bgp]` is refused; the outside would need an agent too.
