# log-who-node-with-old-pool

## How it showed
A node that had missed an added address searched shard 0 for it, and `keel who` said "nobody" for a port in use.

## Cause
Each node chose the shard by its own policy, and the numbers of two shards' events were joined as if they were one log's.

## Fix
The command asks every node where the address is, takes the newest policy that has it, and names the shard in its request. No node chooses one.

## Test
`a_search_depends_on_neither_the_operators_file_nor_the_pool_that_a_node_knows`, on a lab.
It was seen to fail with each node choosing the shard again.
The first case says `mended`: 27 right names and 14 gaps. The gaps are explained below.

## Cost
`Request::BlockEvents` has the shard. `FORMAT` is 10.

## Independent check
The 14 gaps are right. The node that has no etcd is the backup of two of the dead owner's six shards, and cannot take them over. `keel status` shows them as stalled, so they have no checkpoint after the time. The gaps are of two shards' addresses.

On a lab an address was retired, released and put back, another was added and released, and then the owner was killed and its disk emptied: 24 of 24 answers were right, live and with `--archive`. The first case still says `mended`.
