# stale-probe-dated-too-early

## How it showed
An independent check of [stale-after-a-slow-path](stale-after-a-slow-path.md#the-two-ways-to-drop-fresh-packets) found it by reading, and showed it in a unit test. A queue holds up a peer's datagrams, no heartbeat is in time, and the receiving worker stalls for about as long as the queue.
The drops then ended for good, although the queue was still there. The simulator did not show it, with workers that stalled between rounds.

## Cause
A probe is dated by the oldest datagram of its read, so one that came late in a stall seems to be in time. The first report after a stall is left out for that reason. But a worker that stalls between its reads and its report has that probe in the second.
The grade of a path's delay takes four samples and does not mind. One was enough to end the drops, and a path that is never silent again does not start them again.

## Fix
Neither of the two reports after a stall can end the drops.

## Test
`a_late_probe_that_waited_for_a_stalled_worker_does_not_end_the_drops`, in `keel-cluster`, was seen to fail without the fix.

## Cost
While a peer's heartbeats are lost, the drops end 20 ms later if the receiver has just stalled, and go on while it stalls before every other report. No format changes.

## What is left
A queue holds a peer's datagrams for 300 ms and stays, while the receiver is paused for 300 ms with its clock stopped. Or the receiver runs on, and the queue lets go of all that it holds. Either way it sees a burst of 300 ms' worth of datagrams, and then stamps that are as
fresh as before the silence. What follows must be dropped in the first, and forwarded in the second. Heartbeats in the same queue would mislead it in the same way.

In the simulator a probe ended the drops wrongly in 97 of the 160 runs with such a pause and no heartbeats. No more packets left late for it than before probes could do that. It has an expected failure, and is in [the known issues](../../docs/reference/known-issues.md#known-issues).

## Independent check
**The fix held for a worker that stalls, and was one report short for a whole node.** Stalls are judged by when reports are taken in. If one had already been waiting as the stall began, it took the blame,
the report that ended the stall was the second, and the misdated probe was in the third. That was found by reading, and `a_late_probe_does_not_end_the_drops_if_a_report_too_has_waited_through_the_stall` failed.

A probe cannot be dated much before the time that the worker's last report had read up to. So it now also counts only if that time is within half a hold, or two intervals if that is longer, however many reports have waited.
The cost is that no probe ends the drops while the receiver is that far behind. A heartbeat still does.

The test helper's new argument leaves the older tests as they were. A stall of under two intervals still goes unseen, which can matter only with a hold of about that length.
The two histories of what is left are sound. None of this was run on a real node.

A second check, by reading, found nothing against that repair. A worker that keeps up always meets the new condition, and one that does not also takes no new measure of the path's usual transit, which errs towards dropping if the path has slowed since. Its test fails without it.
