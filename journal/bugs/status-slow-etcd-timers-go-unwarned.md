# status-slow-etcd-timers-go-unwarned

## How it showed
It was a known issue with a lab case. With `etcd.heartbeat_ms = 100` an election takes over 500 ms, and `keel status` was clean.

## Cause
It judged only the nodes' own timers.

## Fix
Nodes already read each member's command line, and now warn of an election timeout of 75 ms or more. That is what the member runs with, which a node's file may no longer say. For an etcd of one's own, the guard moves the timeout from the environment to the command line.

## Test
The lab's `nodes_that_differ_in_their_own_settings_keep_every_flow_and_slow_elections_are_warned_of`.

## Cost
None. An etcd of one's own whose timeout is not set at all gets no warning, since it looks like one whose guard is of 0.2.0 and left the timeout in the environment.
