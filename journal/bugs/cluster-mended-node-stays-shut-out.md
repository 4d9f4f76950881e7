# cluster-mended-node-stays-shut-out

## How it showed
All but one of a node's peers had given it up for its paths. The paths were mended, and then that one peer was killed. The shards that the two shared stopped for 3 s.

## Cause
Only a better grade ended a rejection, and grades are held down for 4 s or more. Meanwhile the node had no witness for its partner's death, and no new backup.

## Fix
See [sim-dead-relay-convicts-healthy-node](sim-dead-relay-convicts-healthy-node.md). A mended node is readmitted by one clean ping test. Before that, and even if its paths still lose,
it is readmitted as soon as it is the only holder of a shard that answers, or the only member with a whole table. That lasts until the shard has another complete copy.

The detector also put off its verdict on every lost peer by half a timeout whenever it regained one, in case a partition was healing. A peer whose heartbeats came all along is no sign of that,
so its return no longer delays the verdict on one that is silent. With a timeout of 150 ms, that took the takeover from 240 ms to 150, and from 283 to 155 among 24 nodes.

## Test
In `keel-sim`, `faults::bad_path::shut_out`. Each was seen to fail without the fix.

| | Without | With a timeout of 25 ms | Of 150 ms |
|---|---|---|---|
| `a_node_whose_paths_were_just_mended_takes_over_in_time` | 3.9 to 4.1 s | 27 ms at most | 152 |
| The same, `_among_24_nodes` | 4.1 s | 49 | 155 |
| `a_node_whose_paths_still_lose_takes_over_if_no_other_can` | Not in a minute | 27 | 152 |

`a_node_that_loses_little_more_than_the_limit_does_not_come_and_go` and `a_node_that_keeps_losing_its_paths_is_readmitted_ever_later` hold readmission to being no cause of flapping.

The first case says `mended`: the kill stopped flows for 0.3 s, as it rounds them, on a machine that was heavily overloaded.

## Cost
A node that is needed keeps its other shards too, and stays in the routes, so their packets suffer its loss until the copy is made.

## Independent check
The first case says `mended` on the merged code: the kill stopped flows for 0.1 s.

**Is a node that was needed kept for good?** No. Its partner was killed while its paths lost 30, 50, 70 and 85%, in six runs each. It took over within 206 ms, no shard was lost,
and it had been given up again 0.1 to 0.6 s later, or in one run at 85% after 2.7 s.

**Found:** [relapse-into-loss-goes-unseen](relapse-into-loss-goes-unseen.md).
