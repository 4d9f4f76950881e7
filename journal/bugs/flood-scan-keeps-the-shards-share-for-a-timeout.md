# A scan kept the shard's share for a timeout

**Mended.**

**Found by** reading the limits against the promise that callers get in after a flood.

**How it showed.** After a scan from many addresses, callers of every subscriber in that shard were refused for `timeouts.udp_s`.

**Cause.** Room was made only among the flows of the subscriber that was called. The share is the whole shard's.

**Fix.** Refusals are counted by the room that was full. For the share, [the flows that floods have left](../0610-which-flows-a-flood-has-left.md) anywhere in the shard end, until its reserve is free.

**Test.** `the_shards_share_has_the_flows_of_a_scan_and_of_each_subscribers_flood`, and the lab's `a_scan_gives_way_to_a_caller_and_no_quiet_sender_does`.

**Cost.** None for packets. A UDP flood that the subscriber answers still keeps its places, since each of its flows is just what a real client leaves.
