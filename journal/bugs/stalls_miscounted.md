# stalls_miscounted

## How it showed

With round trips of 300 ms between all nodes nothing is forwarded, yet `keel status` counted 4 to 20 of 24 shards as stalled.

## Cause

An owner times one batch at a time (`keel-state/src/engine/liveness.rs`). Two things made a late one look punctual.

- With nothing unacknowledged it counted as committing, and forgot how long the last batch had taken. An idle shard is in that state for 200 ms of every 500.
- When the timed batch was committed, it went on to time the newest from that moment, though that one might have waited for most of a round trip already.

## Fix

The last completed wait stands until another batch has been timed, and a batch is timed from when it was first seen in the log. A wait ends at the last sample at which the
batch was still uncommitted, since an idle owner samples only every 50 ms, which would otherwise count against a short `cluster.hold_ms`.

## Test

`liveness::so_does_one_that_is_idle_or_lightly_loaded_until_they_are_in_time_again` in keel-state, at five rates from idle to 8 packets/s. It was seen to fail without the fix.
The first case now says `mended: 0 flows work; shards_stalled is 24 to 24 of 24`.

## Cost

Nothing for a packet, and no format. After one late acknowledgement an idle shard is shown as stalled until its next batch, which is at most 300 ms longer than before with the default hold.

## Independent check
The timing was read for a wait that could stand for ever. An idle batch replaces it, and a backup clears it. Nothing was found, and no new experiment was made. The first case was run again on the merged code, and says `mended`.

## Two more ways to it
On a busy machine the first case counted 18 to 24. Two more runs, polled for 23 s each, counted 24 throughout. What happened in that one run was not recorded, but two faults each give just that count, on a lab with the same round trip.

| Beside the slow paths | Counted before | After |
|---|---|---|
| A node's port for commands is closed | 18, for as long as that lasts | 24 |
| A node stalls for 60 or 400 ms, and is replaced | 18 for 0.2 s, and 18 to 23 again as each shard returns to it | 24 |

**Cause.** Only the owner knew that acknowledgements were late. A backup sees the log committed as steadily as ever, so its word was wrong when the owner could not be asked. And it began as a new owner with no wait on record.

**Fix.** After two late batches in a row, each batch says so (`Log::is_late`). That stands on every copy until an owner has timed one that is punctual. A first draft told of a single late batch, which is also how every outage ends:
an idle shard's backups then called it stalled for over a second more, and `both_copies_tell_whether_every_backup_acknowledges_with_or_without_traffic` failed.

**Test.** `liveness::a_backup_says_so_too` and `a_new_owner_says_what_the_last_one_did_until_it_has_timed_a_batch`, in keel-state. Both were seen to fail without the fix. The first case says `mended` with it.

**Cost.** One bit of a batch's age, in format 12. Harborline's average packet went from 4,942 instructions to 4,946, in a build without link-time optimisation. On an idle shard the backups learn of it about a second after the owner.

## Independent check of the late bit
Nothing was found. 4,800 random histories were run in keel-state with three copies, idle and loaded. A tenth of the messages were lost and a tenth came twice, out of order. Each had late acknowledgements, two new epochs with the same
or another owner and with new or returning backups, and then a sound path.

- **The bit never stuck.** After 1.2 s of a sound path every copy said that the shard commits. The four exceptions had an owner with no table, by a mistake in the test, and were rightly stalled.
- **No healthy shard was counted.** With loss alone, 346 loaded shards were called stalled at some moment, and every one had dropped stale packets. No idle or lightly loaded one was.
- **A batch that is sent again** carries the bit as it then is, and a duplicate does not set it. One that waited behind a gap sets its older bit until the next batch.
- **The model** leaves the bit out of a state's hash, which is sound, since only `liveness` acts on it.

The fix changed no test but to give a helper function two more arguments. The first case was not run again.
