# a-blackout-takes-what-a-dead-collector-is-owed

## How it showed

A known issue. After a blackout, a collector that had been down never got the events of that time, and nothing warned of it. They were in the log, so `keel resend` sent them.

## Cause

Only an event's shard remembered that the collector lacked it, until the shard's backlog was a quarter full. That spared the collector some repeats after a short outage.

## Fix

Events also go to the arrears of two nodes once no node has got through for 12 s. That leaves up to half a minute in which an event waits, or a delivery is not yet proved.
So a node that starts also sends the last two minutes of its own log.

A first fix put them there at once, and had no threshold at all. Two tests of the courier failed: a peer counts as working only after its first delivery, and an event that had left its shard by then could not be lent to it any more.

To export the log by a cursor, as [flows](../0185-flows-on-two-disks.md) are, would have mended this too. It was not built: nodes of format 15 need the errands of the spools until the next release, so it would have been a second mechanism beside the first.

## Test

The lab's `a_dead_collector_gets_what_it_missed_after_a_blackout` has one event of each kind.

## Cost

After an outage of over 12 s, the collector gets the events of that time twice. After a node's start it gets two further minutes again.
