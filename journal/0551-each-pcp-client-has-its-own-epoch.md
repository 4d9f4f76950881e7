# 0551: Each PCP client has its own epoch, and its address

## Problem
NAT-PMP names the address in one answer, and a mapping's port in another. Nothing held the first until the second, so homes gave out a neighbour's address.
And a client learns only from the epoch that a mapping has moved or gone. That was the shard's, and ran on whatever became of one subscriber.

## Options
Only the chosen ones were built.

| For the address | Verdict |
|---|---|
| Choose by a hash, and not the emptiest | It still changes when an address becomes crowded, and when all are |
| Hold a resting port | A question would take a block and write to the log, and hold them for only one rest |
| **Store it, and prefer it for a first port** | Chosen. It binds flows as well as mappings, and takes no port |

| For the epoch | Verdict |
|---|---|
| Begin the shard's again at each loss | Every RADIUS Stop would have all its clients map again |
| A record for each subscriber that has lost a mapping | It misses a move to another shard, whose epoch may be as old |
| **A record for each subscriber that asks** | Chosen. It is the one that has the address. Where there is none, the epoch is zero, which is always safe |

## What was built
`middlebox/pcp_clients.rs`. The record stays while its subscriber has any flow or port, and for 15 minutes after a request. It is admitted to the table's reserve as a flow is.
Subscribers with no entry can have no more of them than the shard has entries, so forged sources cannot fill the table. Without room, the address is refused, and any other answer has the epoch zero.

Until `keel upgrade finish` the shard's one record is used, and no address is stored. At the finish each epoch begins again, and clients renew once.
