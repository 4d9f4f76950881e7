# cluster-large-zone-cut-is-late

## How it showed

By reading, as a cost of [an earlier fix](cluster-zone-split-takes-600-ms.md): from about 200 nodes on, a zone that was cut off left the routes after more than 300 ms.

## Cause

The protocol. A peer that is no partner counted as gone only once it had missed its own turn, and a round of turns takes 1.25 ms for each node. Until then the zone seemed to have shards, and the other named backups in it.

## Fix

Eight peers are due at every beat, so a few beats are a sample of every zone. One from which nothing has come for four beats, or the timeout if that is less, though three of its nodes were due, counts as gone as a whole (`keel-cluster/src/control/silence.rs`).
That declares no node failed: it only keeps them from being chosen as backups, and from counting for this side. It ends with the first heartbeat from the zone. Asking all peers at once was not chosen, since every false alarm would cost a heartbeat between every pair.

If three or more peers outside such zones fall silent together, failovers wait until the rest have had their turns, but no longer than the timeout's ceiling from the cut.

## Test

`partition::a_zone_of_a_very_large_cluster_is_replaced_and_leaves_in_time` in `keel-cluster`, with 150 nodes and 250 ms. With a timeout of 25 ms it was seen to fail with the rule for zones switched off, and passed with 200 nodes too, but took over a minute.
It now has the timeout at its ceiling, at which a first draft that waited a whole timeout for the zone had taken only 134 of 300 shards. No lab of that size was run.

## Cost

When three or more nodes of a cluster of over nine fail together, and are not a whole zone, the takeover waits for a round of turns: 70 ms among 48 nodes, and 150 at most. Lost heartbeats can make one failure look like that.
A side that is not made of whole zones still leaves only after a round, for which no time is promised. Nothing for a packet, and no format.

## Independent check

By reading only. A healthy node can count as gone if three others of a small zone die together and its own turn has yet to come. That ends with its next heartbeat, and meanwhile it is only passed over as a backup and left out of its side's weight.
