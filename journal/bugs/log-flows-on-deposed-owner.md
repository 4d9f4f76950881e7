# log-flows-on-deposed-owner

## How it showed

On a node that was cut off and replaced, `keel flows` listed its old table and exited 0, and `keel flows kill` said that 0 flows would be ended.

## Cause

A listing came from whoever believed that it owned the shard. The wait for the backups that ending flows had was too weak as well: if nothing had changed, it was met by a batch that had been acknowledged long before.

## Fix

An answer is held as a packet is (rule 1). `Engine::mark` names a batch that has not been sent yet, which an owner that was replaced can never commit. A listing waits for one at a shard's first page and at its last, and
`flows kill` at every page. So does an owner before it says that a retired address is vacant. Without the backups' word the shard counts as missing, and the command says so.

## Test

`keel-lab` `flow_listing::an_owner_that_was_replaced_unawares_does_not_vouch_for_its_table`, and `keel-state` `commit::an_owner_that_was_replaced_unawares_commits_no_mark_even_if_it_changed_nothing`.
The first was seen to fail with the old program, and the second with the old mark. The first case says `mended`.

## Cost

A round trip to the backups, and at least a millisecond or two, for each shard that is listed. The flows of a stalled shard can no longer be listed, since its owner cannot tell that from having been replaced.

## Independent check

The first case says `mended`. The other users of a listing were read. The bench asks again for 10 s, and then fails the run with the shard's flows unjudged, so a stalled shard cannot pass for a sound one.
`keel forget` goes by each copy's count, and needs no listing. The search for flows to the infrastructure tries again. No existing test was changed by the fix.
Its new lab test always failed once a shard that is short of copies no longer counted as protected: it is given three copies, and had two nodes left. It now has four nodes, and expects the same. So do the two older tests beside it that are given three copies and lose a node.
