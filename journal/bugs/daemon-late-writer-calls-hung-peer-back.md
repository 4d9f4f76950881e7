# daemon-late-writer-calls-hung-peer-back

## How it showed
In an independent check of [the fix for a late main thread](daemon-hung-main-thread-delays-failover.md), on a lab of three nodes. One's main thread hung, and another's ran only every 150 ms.
The hung node left the routes four times in 0.4 s, where before that fix it left once. When the second thread was instead held for 0.8 s, the hung node was readmitted to a shard, and failed over again. No flow was lost.

## Cause
A node whose proposals had waited for 10 ms told its peers that it did not reach etcd. A hung node stays out only while enough peers do, so it returned.
That ended the proposals, so it left again, which made new ones.

## Fix
A late node asks peers to write its failovers, and tells them nothing else (`Control::set_writes_late`). It says that it does not reach etcd only once its main thread has hung for 1 s, as it used to.

## Test
`mass_failure::a_node_whose_writes_are_late_has_help_and_does_not_call_a_hung_peer_back`, in `keel-cluster`. It was seen to fail when heartbeats tell of lateness.
On the lab the hung node now left once, in each of four runs with the slow thread and one with the held thread.

## Cost
For the first second of a hang, peers may still give that node a turn to write for them, which wastes one retry. No format changed.

## Independent check
It held. The cost is one retry for each late peer, about 18 ms. On a test's clock one node of 3 to 9 died while some others could not write and did not say so. It was replaced within 37 ms with one such node, 75 with three, and 148 with seven of eight. None left the routes.
By reading, a node whose main thread has just hung also stays the one to write its side's claims for that second, which matters only where no beacon passes.

The test also fails if a late node asks for no help. The simulator's test of a hung worker kept its workload and limits, and only gained a second case. The lab was not run again.
