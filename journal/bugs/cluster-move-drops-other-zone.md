# cluster-move-drops-other-zone

## How it showed
`three_copies_hold_on_a_larger_cluster` failed with seed 18, once [another fix](cluster-heartbeats-grow-with-slight-loss.md) had shifted its history: a planned move left a shard in one zone.

## Cause
The fix of [cluster-zone-split-takes-600-ms](cluster-zone-split-takes-600-ms.md) passes over a node that fell silent along with a lost one, though it is still in contact. If that was the only backup in another zone, and the shard had
one holder too many, it was the one that was dropped.

## Fix
A backup is no surplus if the shard would be in one zone without it, unless it is draining.

## Test
`exposure::a_surplus_backup_is_never_the_only_one_in_another_zone` in `keel-cluster`, which fails without the fix. The seed holds again.

## Cost
The shard keeps its extra backup until that node is heard or given up.

## Independent check
By reading. It found no move or drain that never ends, and one narrow way to the same bug, which is in [the known defects](../../docs/reference/known-issues.md#known-issues).
