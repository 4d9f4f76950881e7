# sim-shut-out-on-a-lossy-network

## How it showed
With seed 7301205932, on a network that loses 2% everywhere, a rejection outlasted its fault by 24 s, and a probation of 16 s followed.

## Cause
There were two.
- To leave `Down` a path must lose under 2.4% in one sample, which at 2% it often misses. Nothing else could end the rejection.
- A probation doubled each time that a peer which had been heard was judged `Failed`. A rejected peer is heard all the time, and is judged afresh whenever this node stalls or another peer returns. So one absence could count as five.

## Fix
A rejected peer is pinged, and compared with other peers: see [sim-dead-relay-convicts-healthy-node](sim-dead-relay-convicts-healthy-node.md). A probation doubles once for each loss of contact.

## Test
In `keel-sim`, `faults::bad_path::shut_out`. Both were seen to fail without the fix. The seed itself now draws other faults.
- `a_mended_node_returns_soon_on_a_network_that_loses_a_little_everywhere`: it could be given shards 5 to 9 s after the mend, and now after 1.6 s.
- `one_absence_lengthens_a_probation_once`: the probation was 16 s, and is 1 s.

## Cost
None beyond that of the pings.

## Independent check
Both tests pass on the merged code. With 2% loss on every path, four runs of 40 s had no failover, and a node whose paths then died had lost its shards in 151 to 177 ms. Nothing was found.
