# relapse-into-loss-goes-unseen

## How it showed
An independent check of [cluster-mended-node-stays-shut-out](cluster-mended-node-stays-shut-out.md) had a node's paths lose 30%, mended them, and brought the loss back once it was readmitted.
It stayed in the routes for 1.8 to 2.2 s more. That fix had caused this.

## Cause
A clean ping test readmits a node while its paths are still held down. Their grade then cannot get worse with the loss, which is what starts a test at once, so the next came after the usual 2 s.

## Fix
For a minute after its readmission, a peer that is still a suspect is tested again 0.2 s after each pass. It is now given up in 0.2 to 0.4 s.

## Test
`shut_out::hidden::a_node_whose_loss_is_back_just_after_its_return_is_given_up_soon`, in `keel-sim`. It was seen to fail without the fix.

## Cost
Until its grades recover, and for a minute at most, such a peer is pinged for two fifths of the time, where it was a seventeenth.
