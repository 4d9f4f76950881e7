# long-timeout-takes-a-stall-for-a-hang

## How it showed
The test of calm labs stops a whole server for a second, with `cluster.failure_timeout_ms = 3000`. On waking, the node logged that a worker had hung, ended its BFD sessions and asked to be replaced. docs/timers.md says that a stall of the whole node does not count towards a hang.

## Cause
The watchdog counts the time between two looks as time in which the node ran, up to `Settings::stall`. That was half the failure timeout. With a timeout of 500 ms or more, one stall could so pass for the 250 ms after which a worker has hung. An operator who raised the timeout, to ride out such stalls, got failovers all the same. No flow was at risk, and the default timers were not affected.

## Fix
The watchdog looks at every heartbeat, so the limit is two beats, or 20 ms at the most for shorter beats. With a timeout of up to 40 ms it is what it was.

## Test
`lab_lifecycle::a_calm_lab_refuses_every_fault_and_outlasts_a_stall_of_a_second`, which failed before.
