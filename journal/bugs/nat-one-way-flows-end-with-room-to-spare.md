# nat-one-way-flows-end-with-room-to-spare

## How it showed

The fix of [nat-blind-sweep-fills-pool](nat-blind-sweep-fills-pool.md) caused it, and an independent check found it by putting the simulator's `flows.inbound_share` back to the default: seed 0 failed at once, with a flow that "expired early".
With no attack, 63 of 80 flows that got two packets from outside in each timeout were ended, on an address with 48 of its 128 blocks free. So were 112 of 120 whose subscribers were busy on the same block.

## Cause

The flows that the outside keeps were held to their part at all times, whether or not anybody needed the room, and whether or not ending them would free any.

## Fix

A flow that the subscriber opened fails its review only for something of which less than a third is free. That is the reserve of an eighth, and room for new flows until the failed ones have ended and rested.
It never fails for an entry that its subscriber is using, nor for its only block while few of its flows are kept.

## Test

`refresh::no_trickle_is_ended_while_there_is_room` and `refresh::no_trickle_is_ended_for_an_entry_or_a_block_that_its_subscriber_uses_anyway` failed without the fix. The tests of the sweep pass unchanged.

The simulator runs all its traffic at the default again. Its pools and tables are meant to be full, and its slow one-way flows there look just like a sweep, so no remedy could leave the judges as they were. They now accept that a datagram from outside
prolonged nothing only if the owner's records, counted afresh, show the shortage and the part. The flow must then end by its earlier deadline, and no sooner. In tables of over 2,048 slots the count is made for one such packet in 2,048.
Such a flow can also be removed before its last packet has left, so for output commit the plain judge accepts a backup that has the batch which removed it (seed 1004).

## Cost

A sweep can now keep flows until two thirds of an address, table or quota are taken. With less free than that, slow one-way flows beyond their part still end, attack or not. Only the review is dearer.

The rule has since been replaced: see [nat-streams-taken-for-sweeps](nat-streams-taken-for-sweeps.md).
