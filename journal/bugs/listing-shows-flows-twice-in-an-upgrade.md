# listing-shows-flows-twice-in-an-upgrade

## How it showed

An independent test of the fixes read `keel flows` slowly while the table was resized and the shard went to a node of 0.2.0. Each of 2,000 flows came twice, and the command succeeded.

## Cause

A listing goes round again after a resize if every flow so far had an id. The old owner's pages were empty in the first round. In the second its flows had no ids, and were all shown.

## Fix

After the first round, a page with no ids is not shown, and the shard counts as not listed in full.

## Test

`admin::client::tests::a_second_round_shows_no_flow_twice_and_fails_if_a_new_owner_gives_no_ids`.

## Cost

Such a listing fails, and must be run again.
