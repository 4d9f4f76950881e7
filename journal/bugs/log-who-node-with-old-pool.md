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
The first case says `mended`: 27 right names and 14 gaps. Why those are gaps was not looked into. A likely cause is that such a node writes checkpoints without the address, which a search does not count.

## Cost
`Request::BlockEvents` has the shard. `FORMAT` is 10.
