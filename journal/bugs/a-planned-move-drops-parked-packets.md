# A planned move dropped parked packets, and no counter showed it

`keel-lab bench` with `broadband.toml`'s traffic, three kills and three restarts, found it on `dbe260c5`: 6,031 and 7,289 packets were lost in two runs, with no `drop_` counter to match, and as many `verdicts_unmatched`.

## Cause
A parked packet was given up once one of its shard that was parked 20 ms later had been answered. That is the defence against a flood which the owner drops, and it assumes that verdicts come in order.
In a planned move the old owner stops, and headers wait there for the swap, often for 20 to 30 ms. Later headers then overtook them in two ways:

1. The node that had parked them learned of the move, and sent the next ones straight to the new owner.
2. The old owner adopted the entry at the start of a round, and at once passed on what it read in that round. What had waited went only at the round's end. This also reordered a flow's packets, parked or not.

The verdicts then came for packets that had been given up. The owner had counted those as released, and the other node as `packets_unanswered`, which usually means that the owner has counted a drop.

## Fix
Whenever a shard's route is worked out anew, its parked packets move to a list of their own, where only the hold ends their wait. The old owner queues newcomers behind what has waited. A verdict that finds no packet counts as `drop_stale`.
[0205](../0205-every-packet-is-counted.md) has the options, and the check that now covers this kind of fault.

## Tests
In `keel-state/tests/protocol/parking.rs`, each seen to fail without the fix:
`a_packet_that_waited_for_a_swap_outlasts_the_verdict_on_one_that_went_to_the_new_owner`, `an_old_owner_passes_on_what_waited_for_a_swap_before_what_comes_just_after_it`,
`packets_from_before_a_move_keep_only_their_own_room_and_only_for_the_hold` and `a_packet_that_was_given_up_before_its_verdict_came_counts_as_dropped`.
