# a-blackout-takes-what-a-dead-collector-is-owed

## How it showed

A known issue. After a blackout, a collector that had been down never got the events of that time, and nothing warned of it. They were in the log, so `keel resend` sent them.

## Cause

Only an event's shard remembered that the collector lacked it, until the shard's backlog was a quarter full. That spared the collector some repeats after a short outage.

## Fix

An event that no node can deliver goes to the arrears of two nodes at once, which deletes the threshold. That leaves the seconds in which a node waits for a silent collector, or for the proof of a delivery.
So a node that starts also sends the last minute of its own log.

To export the log by a cursor, as [flows](../0185-flows-on-two-disks.md) are, would have mended this too. It was not built: nodes of format 15 need the errands of the spools until the next release, so it would have been a second mechanism beside the first.

## Test

The lab's `a_dead_collector_gets_what_it_missed_after_a_blackout` has one event of each kind.

## Cost

After any outage, the collector gets the events of that time twice. After a node's start it gets a further minute again.
