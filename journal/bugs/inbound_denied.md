# inbound_denied

## How it showed

With open filtering, one packet to each of 700 subscribers kept everybody from the other 1,300, while the tables were nearly empty.

## Cause

The share of entries and blocks was charged when a flow opened, first come, first served, even for those that the subscribers' own flows kept in use anyway.

## Fix

A flow from outside always opens to a mapping that its subscriber is using, or without translation to such a subscriber. The share now limits what the outside can *keep*, by the review of
[nat-blind-sweep-fills-pool](nat-blind-sweep-fills-pool.md). An end that is not in use admits a flow only while all flows from outside are within the share, so a chain of new flows keeps no more than repeated packets do.
Past the share, only the subscriber's segments prolong a TCP connection from outside.

The share of the table is as it was: an outsider who sends many flows to each subscriber can still fill that, down to its reserve.

## Test

`refresh::a_scan_keeps_nobody_from_subscribers_who_are_there_and_few_of_those_who_have_left` failed on the old code. `refresh::an_end_is_in_use` says what counts as use. The first case says `mended`.

`inbound::an_outsider_keeps_only_its_share_of_the_blocks_and_entries_of_subscribers_who_have_left` expected the refusal from the first packet on. It now expects it once the subscribers' own flows have ended, and the same share is kept in
the end. The simulator's `inbound_has_its_share` no longer excuses a refusal at an end that is in use, and does excuse one at an unused end whose block or entry already has such a flow, if the others have the whole share.

## Cost

A scan reaches every open mapping, and may keep its block for up to one and a half timeouts, and its rest, after the subscriber has left. A connection from outside leaves the fast path at most once a second, or for each segment from outside while it is past the share and the subscriber is silent.

## Independent check

The first case says `mended`. `inbound::an_outsider_keeps_only_its_share_of_the_blocks_and_entries_of_subscribers_who_have_left` is rightly changed: the old one expected this very bug in its first two rounds, and the last two still hold the exact share.

**Still open:** many flows to each subscriber fill the table's share, reserve and all, and then nobody is reached from outside. `refresh::open_bug_many_flows_to_each_subscriber_fill_the_tables_share_for_flows_from_outside` shows it.
No fix was tried. A strict share cannot tell the scanner's flows from a peer's, so a remedy must evict unanswered ones, and nothing evicts today.
It was later mended for a scanner with one address: see [nat-scanner-fills-inbound-share](nat-scanner-fills-inbound-share.md).
