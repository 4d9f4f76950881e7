# cluster-pace-spent-by-false-alarm

## How it showed
Found by the check of [48-nodes-lost-flows](48-nodes-lost-flows.md), on a test's clock. A node was suspected for 1.2 s while etcd was silent, and recovered. It failed 1.5 s later, with etcd silent again, as in an election.
The takeover was asked for 11 times in 150 ms, and then not in the next 150. An election of 200 ms would so have made it miss 300 ms.

## Cause
One failover's first second of retries took the whole burst of 80, and with no rewrite made, only time earned it back.

## Fix
After its first 300 ms a failover is repeated every 18 ms, where it was every 12 or 13. That leaves about 20 of the burst for the next.

## Test
`slow_etcd::a_takeover_soon_after_a_false_alarm_in_an_outage_of_etcd_is_still_asked_for_throughout_an_election` in keel-cluster, which failed without the fix. There is no case on a lab.

## Cost
A takeover that is already late comes up to 6 ms later. Two or more such alarms within about half a minute still spend the burst, which is what it is for: a takeover that meets an election just after them may take 500 ms more. That has since been [mended](cluster-pace-stays-spent.md).
