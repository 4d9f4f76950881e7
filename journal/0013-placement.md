# 0013: Placement that moves little, and draining

## Problem
Placement gave each node a run of consecutive shards. That is exactly even, but one more node shifts every run. It also
knew nothing of racks. It has to stay a pure function of the members, because no controller exists to remember a plan.

## Options
1. **Runs on a ring**, as before. Even; a join moves about half of all shards. That is by reasoning, and was not measured.
2. **Rendezvous hashing.** Moves the least, but is uneven by a quarter with a dozen shards a node ([0004](0004-failover.md)), and worse with six.
3. **Play back the cluster's growth.** Nodes join in order of id, each taking shards from those with the most, and nodes that
   are gone then leave. After each step, backups are changed only where that separates zones, spreads a node's shards over
   more peers, or evens the load.

We chose 3. `keel-sim --census --nodes N` measures it, with six shards a node, so that a newcomer's share is 10 to 12 copies:

| Nodes | Shards owned, and backed up, by each | Most owned after a crash | Copies made for a join | Heartbeats/s, and their bytes/s, from a node | Map, KB | etcd writes for a crash | Takeover, ms |
|---|---|---|---|---|---|---|---|
| 8 | 6, 6 | 7 | 10 | 700; 24,000 | 8 | 7 | 44 |
| 48 | 6, 6 | 7 | 10 | 1,728; 76,000 | 50 | 12 | 43 |
| 150 | 6, 6 | 7 | 10 | 1,898; 113,000 | 157 | 12 | 41 |
| 500 | 6, 6 | 7 | 10 | 1,965; 217,000 | 527 | 12 | 37 |

A heartbeat has a bit for each node, so its bytes do grow, slowly. The census of 500 takes 20 minutes. At first it had not ended after 30, because each
heartbeat with news in it had a node judge all its peers again. Those can now wait for the next beat.

## What failed
- The first version took **30 s** for 500 nodes and 0.3 s for 100, on the thread that sends heartbeats. The simulator's clock
  cannot see that; a review did. Trying only the lightly loaded nodes brought it to 2 s and 0.1 s, and it now has its own thread.
- A node that got SIGTERM gave up draining as soon as it saw too few heirs. If another node had just died, it then exited
  with the only copy of the shards that they shared. The same review found that. It now waits, for up to a minute without
  progress, unless every other node is stopping too.
- It also waited a moment for the routers after its last shard had gone, and then exited without looking again. An independent
  check killed another of three nodes in that moment. The leaver was made a backup again and left, which stopped all forwarding,
  though no flow was lost. It now exits only after holding nothing for the whole of that moment.

## Draining
A drain is one field of a node's registration. Each owner then passes over that node when it chooses holders, unless too few
others are left, and the usual planned moves do the rest. So there is no new step for a crash to land in the middle of. The node
takes its BFD down only when it holds nothing, so draining every node cannot take the cluster out of the routes.

## How many peers back up a node
Each of a node's shards goes to a different peer while there are any, so the number of shards sets this. One run each of a
shortened `harborline-failover.toml` on 12 nodes, with `direct` steering at scale 0.25 and pace 0.5:

| Shards, and so peers, for each node | Log bytes a packet | Load on an heir after a failure | Two copies again, s | Outage, ms | p99, ms |
|---|---|---|---|---|---|
| 2 | 50 | 150% | 1.2 | 38 | 0.46 |
| 6 | 75 | 117% | 0.6 | 47 | 0.39 |

We chose six. With 48 nodes on one machine, three did better ([measured](earlier-scale.md#48-nodes-on-one-machine)). With `ecmp` the log rides in trains that go to every node anyway, and an heir's load decides the pace that passes.

## A second copy after a crash
Side by side, on 4 nodes at scale 1 and pace 0.5, through one kill. One run each.

| | Memory for each flow | Log bytes a packet | Two copies again, s | Outage, ms | p99, ms |
|---|---|---|---|---|---|
| Two copies, and first touch | 370 B | 36 | 3.2 | 142 | 1.9 |
| Three standing copies | 548 B | 72 | 0.4 | 161 | 0.43 |

Three copies close the window of exposure and do not shorten the outage. They cost half as much memory again and twice the log.
We did not measure what they do to the highest pace. Two stay the default, and `cluster.copies = 3` is a setting.
