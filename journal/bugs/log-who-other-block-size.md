# log-who-other-block-size

## How it showed
With another `nat.port_block` in the operator's file, 45 of 150 answers named the wrong subscriber.

## Cause
The command rounded the port to a block by its own file, and the nodes searched their own block around that.

## Fix
The nodes say which block and shard a port is in (`Request::Locate`). `--archive` still goes by the file, but there each line has its block's size, and another size is a gap.

## Test
`a_search_depends_on_neither_the_operators_file_nor_the_pool_that_a_node_knows`, on a lab.
It was seen to fail with the block taken from the operator's file again.
The first case says `mended`: 150 of 150 right.

## Cost
A new request, in place of the one for the policy. `FORMAT` is 10.

## Independent check
The first case still says `mended`, 150 of 150. By reading, nothing of the operator's file but the way to the cluster reaches a live search. Nothing was found.
