# state-copy-fills-thin-link

**This is open.**

## How it showed
In [the runs on the retained log](leads-times.md#a-kill-with-the-retained-log-at-its-bound-mended-earlier), each node's link to the others was held to 130 Mbit/s. That carried the load with no loss before a kill, and after the new copies were complete.
For the 5 s in between, 8 to 38% of each second's packets were lost, and one flow's for 928 ms. At 160 Mbit/s none was, but they were 45 to 76 ms late.
At 115, which is a little less than three nodes needed, 80 to 99% were lost until the load ended, and two more nodes were replaced. No flow is known to have been lost, but those two runs left some unjudged.

## Cause
A new copy goes at 200,000 records a second or more, which is over 100 Mbit/s for each worker, and yields only to its window. Each shard has a window of its own, and a queue lengthens the round trip, which makes the windows grow.
So the copies fill the link's queue, and the batches that packets wait for go stale in it.

## Fix
None was tried. The likeliest is one window for all of a worker's copies, which shrinks as the round trip rises above its least. It must still let a copy end on a long path, and before the retained log is at its bound.
[The guide](../../docs/deploy.md) now asks for the room.

## Test
`long_paths::open_bug_a_new_copy_leaves_room_for_packets_on_a_thin_link`, in `keel-state`, is expected to fail. Its first half is the control, with no copy.

## Cost
None.
