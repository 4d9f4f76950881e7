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
