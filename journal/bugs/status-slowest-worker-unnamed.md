# status-slowest-worker-unnamed

## How it showed
`slow_worker::a_slow_worker_is_warned_of_and_not_replaced` waited a minute in vain for its warning, in a full run and in one of three runs alone. The node had logged its slow worker. `keel status` said only that it did not answer.

## Cause
The warning came from a node's full status, which waits for each worker twice and is given up after 2 s. A worker with a backlog reads more often in a round, so the slowest were the ones that went unnamed.

## Fix
For a node that gives no full status, `keel status` takes the warning from its evidence on stalls, which does not wait for the workers.

## Test
That lab test, unchanged. It fails only by chance without the fix.

## Cost
None. Such a node is still listed as unreachable.

## Independent check
It had no exact test, so the step moved into `ClusterStatus::new`, and `a_slow_worker_is_named_once_whether_or_not_its_node_gives_a_full_status` holds it. That was not run without the fix. `keel top` goes the same way, and the lab test passed on the default timers.
