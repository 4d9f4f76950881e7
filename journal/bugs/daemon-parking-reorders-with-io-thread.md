# daemon-parking-reorders-with-io-thread

## How it showed

With parking and an I/O thread, 2 to 3% of a flow's small packets overtook the large one before them. `docs/guarantees.md` had an exception for a node that is "very busy".

## Cause

A parked packet stops holding back its flow once it is queued for the wire, and the flow's next small packet is then handed off whole. The I/O thread sent trains for other nodes before frames, unless they had verdicts.
So the small packet could leave from its owner first.

## Fix

On a node that parks, a train with hand-offs also waits for the frames that were released before it (`Departure::follows_frames`). Without an I/O thread that was so already: a round flushes the wire straight after it has obeyed verdicts.
The exception is out of the guarantee.

## Test

`on_a_node_that_parks_no_hand_off_overtakes_a_frame` in `keel` was seen to fail without the fix. The first case says mended: none of 8,527 pairs was reordered, with 24,096 sends made by the I/O thread.

## Cost

On a node that parks, and while its I/O thread works, the log that shares a train with hand-offs waits for the frames before it. That was not measured. Nothing changes by default, and no format did.

## Independent check

The first case says mended: none of 7,362 pairs was reordered, with 16,026 sends made by the I/O thread. Reading found no other way round, except while a shard's owner changes, which the guarantee leaves out.
