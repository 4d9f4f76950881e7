# sim-ping-test-blames-silence

## How it showed
In the simulator a stall of 90 ms, of a suspect or of its relay, had the suspect given up although the failure timeout was 150 ms. So had a crash of the relay.

## Cause
A test was dropped if a node's last heartbeat said that its workers lagged. A node that is paused or dead says nothing, and the test convicts in 60 ms.

## Fix
Silence no longer counts as consent: a failed test waits until every node on the way has said that it kept up. See [sim-dead-relay-convicts-healthy-node](sim-dead-relay-convicts-healthy-node.md).

## Test
The first case is now `silent_relay::a_short_stall_during_a_ping_test_evicts_nobody` and `a_relay_that_crashes_during_a_ping_test_is_replaced_in_time`, in `keel-sim`, unchanged.
Without the fix the first evicts a node in 16 runs of 16. Both pass.

## Cost
As there. A suspect whose workers lag for over 40 ms during every test is not rejected for loss.

## Independent check
Both tests pass on the merged code. The detector does not act on a node that only lags, so one with dead paths was kept for good: see [lag-hides-dead-paths](lag-hides-dead-paths.md).
