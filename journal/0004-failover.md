# 0004: Noticing a failure, and who acts on it

## Problem
Flows must move within 300 ms, also when etcd's leader dies with the node. And a wrong suspicion must never cost state:
an owner that is itself deaf, and evicts its healthy backup, strands the only copy.

## Decisions
- **No controller.** An etcd lease cannot be shorter than a second or two, so an elected controller's own death would
  blow the budget. Each node rewrites only the shards of which it has a complete copy.
- **The steward remembers nothing.** It derives one next step for each shard from the map, the reports and the peers'
  health, and the same proposal is sent to all three etcd members every 20 ms until the map changes. A write that was
  lost with a dying leader, or applied without an answer, needs no code of its own.
- **Entries are compared by value**, not by revision, which a restored etcd would reuse.
- **Entries also travel in heartbeats**, to a peer whose map has fallen behind. Without
  that, a backup that misses one watch event just before etcd fails would stall its shard until etcd came back.
- **Placement is a ranking for each shard**, over all registered nodes. The backup that takes over is then already where
  the shard belongs, and no second move follows. Rendezvous hashing has that property too, but with a dozen shards for
  each node its load is uneven by a quarter; ours is exact.
- **BFD and ARP have their own socket.** They arrive on the VXLAN port with everything else, so under overload they would
  be dropped with everything else. A nine-instruction socket filter steers them to the pulse thread.
- **The log and hand-off had separate sockets** for the same reason, until [0011](0011-bottlenecks.md).

## Measured
`keel-lab demo --kills 10`, on one 32-core virtual machine: 4 nodes, 240 TCP connections, 96 UDP flows that send every
5 ms. Heartbeats every 10 ms with a 60 ms timeout, BFD at 20 ms × 3, etcd with a 10 ms heartbeat and a 50 ms election.

| Killed | Longest UDP stall in each kill, ms | Longest TCP stall, ms | Resets, changed mappings |
|---|---|---|---|
| The busiest node | 66 66 66 66 71 61 69 67 65 70 | 109 to 201 | 0 |
| The node with etcd's leader (`--target leader`) | 76 91 66 64 81 92 61 86 66 71 | 108 to 202 | 0 |
| The same, everything on 2 cores | 87 127 134 | 208 to 240 | 0 |

With no fault the longest gap is 7 to 11 ms. Linux routers with BIRD and no Keel stall for 61 ms, so at these settings
BFD is the floor. TCP adds its own retransmission timer. The lab keeps etcd's disk in memory; on that machine's disk a
write takes 1.48 ms at the median instead of 1.07.

## Wrong guesses
- The first demo said that two copies took 2,152 ms to return, every time. That was `keel status` waiting two seconds
  for the dead node, because the others, asked at the moment of the kill, still vouched for it. It now asks them again.
- A test sent wholly random bytes between nodes and expected them to be counted as forged. They are counted as the wrong
  format, which is right. It was replaced by four cases with one exact counter each.

## When etcd goes back
Writing the tests for a restored or wiped etcd (`etcd_gone_back`) turned up two bugs.

- A node that started against a wiped etcd could be given the id of one that was running. It now asks the running nodes
  first, and exits if etcd is behind them.
- An incarnation was counted from the last one in etcd, so after a restore a new run looked older than the last. It now
  starts from the calendar too.
