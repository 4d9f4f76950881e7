# state-zone-without-routers

## How it showed
Four nodes in two zones. One zone lost its routers, and planned moves then took every copy out of it. When the other zone crashed, every flow was lost.

A stall did the same for up to 16 s: the stalled zone's copies were let go, and came back only after its probation. So did a drain, while the zone's other node was on probation, and a failover in the middle of a move.

## Cause
Zones were only a preference among the nodes that were otherwise best: those with routers, and past their probation. Nothing looked at whether the result was in one zone.

## Fix
- `Steward::choose` prefers a node without routers in another zone to one with routers in the same. The owner is still one with routers.
- A shard with all its holders in one zone is exposed, under [rule 18](state-third-copy-let-go.md). A failover or a move that would end so adds a node of another zone if any is in reach, and a readmission does not displace the only such backup.
- The warning of `keel status` no longer advises only to bring up a node.

A node that drains does not count for its zone, or it could never be drained. A move that must add a backup while the other zone is down lets that zone's kept copies go first, as it always has.

## Test
In `keel-cluster`, `exposure::a_zone_that_loses_its_routers_keeps_its_copies`, `a_zone_that_stalls_keeps_its_copies_and_returns_without_a_probation`, `a_failover_during_a_move_does_not_leave_every_copy_in_one_zone` and
`a_drain_moves_copies_within_their_zone_even_to_a_node_on_probation`. In `keel-sim`, `faults::exposure::a_zone_without_routers_outlives_the_other` and `a_zone_that_has_stalled_outlives_the_other`. All were seen to fail without the fix.

The simulator now takes the routers from a node or a zone as one of its random faults, and fails any planned move that leaves a shard in one zone. So each seed draws other faults than before.

A random search on the real engine and steward, with zones, found a fault in the first fix, in 2 seeds of 5,636. If a zone's node failed during a drain that was then called off, its entries kept their past
without saying that it was awaited, and no planned move could add a backup. Such an entry is now rewritten. `a_node_drains_while_the_other_zone_is_down_that_failed_in_a_drain_since_called_off` was seen to fail before that.
Both seeds then passed, and so did 1,975 more.

The first case says `mended`: 200 of 200 flows outlived the loss of the zone.

## Cost
- While a zone has no routers, a failed owner's shards go to backups that cannot forward. They forward again after one copy and a handover, and not after a failover alone.
- A zone that flaps is taken back every time, so each of its stalls costs a failover.

## Independent check
The first case still says `mended`. The simulator has zones only on six nodes or more, and then three, so it was run with two zones on three to eight nodes: 665 fresh seeds held, among them lasting cuts and bad paths.
So did the random search in [state-third-copy-let-go](state-third-copy-let-go.md). Zones were not tried on a lab under load.

Found and fixed: [state-returning-zone-let-go](state-returning-zone-let-go.md), and for a zone that is down, [state-awaited-in-vain](state-awaited-in-vain.md). The changes to the tests' cluster only add zones, and the planted bug keeps its meaning.
