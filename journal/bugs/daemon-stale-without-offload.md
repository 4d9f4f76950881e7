# daemon-stale-without-offload

## How it showed
With `node.segmentation_offload = false`, a node that had been paused for 1.5 s and replaced sent up to 119 packets from before the pause.

## Cause
The clock was read once for a train, which then took up to 128 system calls. So did any train that the kernel refused to segment.

## Fix
`Socket::send_while` asks before every system call whether the train is still fresh. What is left is the one call during which the pause begins, as docs/guarantees.md says.

## Test
`udp::tests::a_train_that_goes_one_by_one_stops_as_soon_as_it_is_stale` in `keel-io`, seen to fail with one look for the whole train. The case says `mended`.

## Cost
Without the offload, a read of the clock for each datagram. A train that is cut short counts wholly as `drop_stale_at_wire`, though some of it left in time.

## Independent check
By reading, the halves of a refused train and its single datagrams each ask too. No new experiment was made. The first case was run again on the merged code, and says `mended`.
