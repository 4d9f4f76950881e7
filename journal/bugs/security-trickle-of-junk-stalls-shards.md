# security-trickle-of-junk-stalls-shards

## How it showed

45,000 tiny datagrams a second at one worker's port stopped every shard that the node owned or backed up, and nothing failed over.

## Cause

The junk got into the members' socket: see [security-junk-passes-for-a-member](security-junk-passes-for-a-member.md). There it made acknowledgements late. The worker took that for a long path, and waited 1 ms in each round to gather input, so it never caught up with the junk.

## Fix

The filter is mended. And a worker does not wait while its last read of the peers' socket was full, whatever that held (`Worker::gathering_time`). That also holds against someone who can get by the filter.

## Test

`a_worker_does_not_wait_for_more_input_while_junk_fills_its_reads` in `keel-worker`, which was seen to fail without the fix. The first case says mended: all packets got out.

## Cost

None.

## Independent check

The case says mended on the merged code: all packets got out, at 45,000 junk datagrams a second. No other flood was tried. No existing test was changed.
