# cluster-pace-stays-spent

## How it showed
On a test's clock, in the check of [cluster-pace-spent-by-false-alarm](cluster-pace-spent-by-false-alarm.md). After three false alarms in an outage of etcd, a takeover was asked for only twice a second, though etcd had
been back for half a second. With an election in its way it would have taken up to 800 ms.

## Cause
A node limits its proposals so as not to bury a slow etcd. Only time and its own rewrites earned them back, and a false alarm leads to no rewrite. The node had no way to learn that etcd had caught up.

## Fix
A node that has spent over half its burst, and has nothing to propose, reads one key every 100 ms, one read at a time. A linearizable read is answered only once etcd has applied what was committed before it.
If the read began after the node's last proposal, the whole burst is given back.

Giving each new failover a burst of its own was weighed and not built: on starved nodes that keep suspecting each other, it is the flood that the limit is there to stop.

## Test
`slow_etcd::a_takeover_after_several_false_alarms_in_an_outage_of_etcd_is_asked_for_throughout_an_election` in keel-cluster, which was the expected failure. The rig's etcd now answers probes whenever it answers proposals.
`false_alarms_do_not_flood_an_etcd_that_stays_silent` shows that the limit still holds.

## Cost
At most ten small reads a second from such a node, and one a second while etcd is silent. An etcd that takes up each backlog before the next false alarm gets up to 80 proposals in each.

## Independent check
By reading: an answer counts only if its probe began after the last proposal, and one probe is under way at a time. The expected failure became a test unchanged. Nothing was found.
The simulator does not answer probes, so only `keel-cluster`'s own tests cover them.
