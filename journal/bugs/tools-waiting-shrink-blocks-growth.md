# tools-waiting-shrink-blocks-growth

## How it showed

Found by an independent test of the commands. `subscribers.max` was raised on trial, subscribers used the room, and the nodes undid the change. A `keel apply` that then added to the pool failed after two minutes, without its rules.

## Cause

A resize had one target for all dimensions, and new room can be used only when the resize ends. So a higher `flows.max` would have waited for the subscribers to leave, too. And the command waited for every resize between its two steps.

## Fix

`Sizing::towards` aims first at a table that only grows, if any dimension needs room. The entry that ends that resize begins the one that shrinks, so the lower limit never lapses.
The command does not wait for a table that has its limits and is too full to shrink, and says how many there are.

To mend only the command would have let the addresses in, since ports find room in any table, but not more flows.

## Test

`size::tests::more_room_never_waits_…`, and the lab's `growth::a_table_that_cannot_shrink_yet_still_grows`.

## Cost

A change that raises one size and lowers another rebuilds each table twice, and has the larger of both in between. An owner of 0.2.0 still makes one resize of it.
