# 0511: No packet searches a table

## Problem
Three things were found by searching: sleepers that can give way, a subscriber's closed connections, and the flows of a shared port that only wait to expire. Each search had a budget for each shard, or none.

| Search | What it did at a real size |
|---|---|
| Sleepers | For the two minutes in which their ports rest none can give way, so each search read them all, four times a second for each shard. One round read 300,001 records of a table of 100,000 |
| Closed connections | It sampled the table. A hundredth of the worker for each shard came to all of it. 300 SYNs of homes that had nothing to find read 129,792 records |
| Overdue flows | It listed every due alarm, and gave up at 65,536. Sleepers' alarms filled the list, and every port of the shard was then shut |

The bench saw none of it, since its ports rest for a second and its tables have room.

## Options
None of those that lost was built.

| Option | Verdict |
|---|---|
| The same searches under one budget for the worker | It ends the stalls. But with few sleepers ready among a million, or few closed connections, new flows are refused while there is room. Those who have nothing to find use up the budget of those who have |
| A second tree of timers, for when each sleeper's room can be had | It finds a record at once, but cannot be asked for one address or one subscriber |
| Counts for each block in the derived state, and a set of the blocks that sleep wholly | Exact, but every port that is freed would need a look-up while any flow sleeps. A mapping's count of flows is not shown to the derived state either |
| Lists that only the owner builds, once it needs them | No cost to a backup, but the need comes just after a takeover, and a walk of a million slots takes seconds |
| **Lists through the slots on every copy** | Chosen. [0250](0250-what-sleep-costs.md) and [0351](0351-closed-ports-are-found-by-sampling.md) had turned them down for their 8 bytes a slot and 1% of a connection |

## What was built
A record is in one list at most: its subscriber's sleepers of one protocol on one address, its subscriber's closed connections, or the flows of its shared port. A plain flow is in none until it closes.

**Finding that there is nothing.** The store keeps the groups of sleepers that are *on offer* for a record, an entry and a block. A search declines a group that is of no use. Expiry already looks at each sleeper when its port has rested, and
then offers its group again and puts that sleeper first. So a group is read once while it is of no use, and a search with no offer left costs one look into an empty tree. A new owner has every group on offer.

**One budget.** A search may read 8 records whatever is left, which is enough when a list is in order. To read on, to compare sleepers, or to end a block's takes the worker's budget of 1,000 records a millisecond, of which 16,384 can be saved.
Searches that only improve a choice leave half of that to those that need it. The store counts what is read, and a function has no other way to a record but by its key: `peek_all` is gone.

**A shared port** lets a caller in if one of its first 8 flows is live, or if no alarm is more than a second late, since the count is then proof enough. Only when expiry is behind does it read on.

**Expiry's steps** took 256 alarms for each shard. All shards now share 4,096.

## What it costs
- 4 more bytes a slot: 86 for 82. Outside the table, about 150 bytes for each subscriber and protocol that has sleepers.
- Each copy links a connection as it closes and unlinks it as its port is freed, and the same for each flow that shares a port. With shared mappings that was not measured.
- Instructions on VXLAN, beside 0.3.0's record, with the other fixes of 0.4.0 up to then: the average packet +1.1%, a new flow +0.5 to +1.1%, a close by FIN +5.2%, by RST +4.6%, and expiry +5.5%. A live flow's packet is within 0.6%.
- A worker frees about 3,000 blocks of 64 sleepers a second. A burst of more new homes than that has to try again.

## Results
One run each, on the `quick` programs.

| | Before | After |
|---|---|---|
| Live flows' packets that are lost for a timeout after a kill, with full tables | Up to 65% in a second | 0 |
| The same while 2,048 homes that are out of ports send 2,500 SYNs a second | 49 to 71% | 0 |
| Callers of live ports that are dropped, in shards of a million sleepers | Up to three in four | 0 of 3,120 |

## The workloads and the bound
`make count` checks the bound with a million flows in a shard, and with a hundred shards: a round of 256 packets read at most 21,816 and 14,419 records.

The three workloads without room were each run with the `quick` programs on VXLAN, and with all nodes, etcd and the generator on four CPUs of a busy machine. None had a breach. None passed either: all missed `p99_ms`, and two were void since the generator was late. They have yet to be run on CPUs of their own.

| | New flows refused | Packets lost, but for the kill | Longest loss | Longest outage |
|---|---|---|---|---|
| `out-of-ports.toml` | 37% | 0 | 29 ms | 29 ms |
| `full-table.toml` | 18% | 0 | 44 ms | 122 ms |
| `full-pool.toml`, twice | 45% | 0 | 38 and 132 ms | 324 and 492 ms, of late packets |
| `full-table.toml` with shared mappings | 73% | 0.48% | 148 ms | [3.9 s](bugs/full-table-of-shared-mappings-overloads-survivors.md) |

## Left
A sleeper is still looked at every 5 s, so expiry has 200,000 looks a second for each million. They are paced with the other alarms, and no verdict depends on them any more.
