# Time that may not have passed

## The problem
A port's rest and a closed connection end at a deadline on the shard's clock, and no fault gave them any grace. So they were cut short if the owner's clock jumped forward, or if it stood still while the backup was paused and the owner then died.

## The choice
The clock runs on as before. Each copy notes its *skips*: stretches of over 200 ms in which the shard had no turn on this node, or by which a batch set the clock forward (`keel-state/src/skips.rs`).
A record with a fixed lifetime that comes due is kept for as long as the skips since it began. So it is late by the pause at the most, and never lasts longer than its whole lifetime from the last skip. One that began afterwards is not touched.

- A backup forgets its own skips once the owner has answered, since the owner's clock then vouches for them. Otherwise each node that was paused and got its shards back would hold their rests.
- The notes of format 16 carry the last 15 minutes' skips as one, for a new owner that had no copy at the time.
- Idle flows need nothing: a gap in service is already a fault.

## Not chosen

| | |
|---|---|
| Leave the gap out of the shard's clock | Most gaps are real pauses. The clock would part from the calendar, and `keel who` would say `gap` |
| End nothing for as long as the gap lasted | A rest that was not yet due would still lose the gap. And gaps that keep coming would end no rest at all |
| One lag, to which each gap adds | It has to be capped, and then a small gap after a large jump undoes the hold |
| Ask a backup whether the time has passed | Expiry would wait for a round trip after each pause, and each acknowledgement would carry a clock |

## Cost
After a real pause of an owner that keeps its shards, rests and closed connections last longer by that pause. A short rest, as after a DNS query, is taken for a whole one, so those that begin within `nat.port_rest_s` are late by up to the same.
A jump of under 200 ms goes unnoticed, which the 300 ms by which records are usually late covers. Only the last 64 skips are kept.
