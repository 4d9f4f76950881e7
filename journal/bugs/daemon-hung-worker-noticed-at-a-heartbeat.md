# daemon-hung-worker-noticed-at-a-heartbeat

## How it showed
In [the audit](../audit-earlier.md) a frozen worker cost 287, 302 and 318 ms. Those are gaps between the arrivals of packets that were sent 20 ms apart, so the flows had stopped for up to 40 ms less. Whether one stopped for over 300 ms is not known.

## Cause
A hang takes 250 ms to tell from a slow step. The pulse thread then saw it only when it next woke for something else, up to a heartbeat later, which is a fifth of the time that is left.

## Fix
The pulse thread wakes when the 250 ms are up (`Watchdog::deadline`).

The 250 ms stay. `slow_workers_are_reported_and_replaced_only_if_most_nodes_do_better` requires that a step of 240 ms is no hang, and until it ends such a step shows the watchdog just what a hang does. The two were [told apart later](daemon-hung-worker-leaves-no-margin.md).

## Test
`slow_worker::a_hung_worker_is_noticed_without_waiting_for_a_heartbeat_and_replaced_within_300_ms`, in `keel-sim`, which was seen to fail without the fix. The audit's episode was not run again.

## Cost
None. The takeover still has only 50 ms, so a slow write to etcd makes it late sooner than after a crash.

## Independent check
The lab's `slow_worker::` passes. By reading: a look still adds at most one stall's length, so waking sooner evicts no node that was not due. Every pass of the pulse thread looks, and a worker that is known to have hung sets no deadline, so it cannot spin. Nothing was found.
