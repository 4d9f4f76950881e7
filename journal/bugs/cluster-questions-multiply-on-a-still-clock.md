# cluster-questions-multiply-on-a-still-clock

## How it showed
`fresh_seeds_hold` did not end, on `5314237`. Seed 2843946752 had taken 20 GB for heartbeats that were on their way.

## Cause
A node that keeps stalling asks all its peers for an answer when it wakes. It knew that it had just woken by its clock still reading the time of waking. In that seed the clock stood still for a while as the node ran.
So each answer made it ask all four peers again, and the heartbeats multiplied with each round trip. On a real node that takes a clock which stands still, or ticks more slowly than a round trip.

## Fix
The detector notes whether its last run came after a stall, so it asks once for each.

## Test
`detector::tests::a_node_that_keeps_stalling_asks_for_answers_once_though_its_clock_reads_the_same_again`, in `keel-cluster`, fails without the fix. The seed holds with the fix alone added.

## Cost
None.

## Independent check
By reading: the question cannot be lost, since a heartbeat follows each run of the detector, and no other answer draws a question without bound. The test covers the detector alone.
