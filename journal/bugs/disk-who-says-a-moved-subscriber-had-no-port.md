# disk-who-says-a-moved-subscriber-had-no-port

## How it showed

An independent test of the logs moved a prefix to a small pool, which pins it to other shards. With two nodes stopped, or from one node's archive, `keel who --subscriber` said `nobody` for 21 of 100 subscribers that had had ports.

## Cause

The subscriber's present shard, or one with a later event of it, vouched for a time at which it was in another. No checkpoint says whose shard it is.

## Fix

`Survey` judges each shard's log by itself, and the answer has a gap if any has. A checkpoint now says how many shards there are, so that an archive can tell that it lacks some. A cluster whose policy has never changed still asks only the subscriber's own shard.

These were considered, and not built:

| Option | Why not |
|---|---|
| A gap whenever two nodes cannot be searched | It does nothing for archives or lost files, and no other answer rests on who answered |
| The pins and lengths in each checkpoint | Old logs lack them. And a block rests in the old shard after its subscriber has left, so the shard of that time is not enough |
| The policy's history in etcd | It keeps 50 versions, and neither a read-only key nor an archive has it |

## Test

`block_log::tests::surveys` in `keel-cgnat`, which asks with every part of four shards, and `who::subscribers_that_were_moved_to_other_shards_are_found_in_their_old_ones` in the lab.

## Cost

A gap in any shard is now a gap for every subscriber, though its proved blocks are still listed. So one node's archive no longer gives `held`, nor does a joint archive of clusters that ran side by side. Questions by address or port are as before.

A question by subscriber reads every shard's files twice, where it read them once. A checkpoint is 12 bytes longer. Format 15 has a request for the count. It was first a `Since` field of the excerpt, which made every such answer unreadable, since a function's messages know no format. The reported case passed even so, with a gap for all.

Logs of 0.2.0 have no count. The highest shard that was found was first taken for the last, on the guess that no node has just the first few. The first lab that tried this had such a node, and 13 of 40 answers were a wrong `nobody`. So the count now comes from the operator's configuration, and with none `nobody` is not said. A `held` from part of such an archive, with no configuration, can still lack a block that the subscriber had in another shard at the same time.

## A hole in the fix, and a regression

An independent test of the fix found both, in logs of 0.2.0.

A running cluster took the highest shard of an ended log for the last, unless two members were silent. Once the two nodes with the last shard's files were forgotten, it said `nobody` for that shard's subscribers. Now it never says so from fewer shards than it has itself. Always to demand that many was considered, but every answer about an earlier, smaller cluster would be `gap`. As it is, `held` stays, and `nobody` becomes `gap`.

The whole archive of 6 shards gave `gap` for everyone, with the configuration of a later cluster of 24. The configuration is now no evidence of further shards if the checkpoints that were found list all of its pool. The answer is then as with no configuration.

`block_log::tests::surveys` tests both, and has expected failures for what is left. With more shards and more addresses, a whole old archive still looks like part of the later cluster's. And part of a larger cluster's log passes for all of a smaller one's. Never to say `nobody` from an old log would end that, but would take that answer from every whole one.
