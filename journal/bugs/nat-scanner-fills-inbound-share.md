# nat-scanner-fills-inbound-share

## How it showed

With open filtering, one address opened many flows to each subscriber, and then no peer reached any of them. An independent check of [inbound_denied](inbound_denied.md) found it.

## Cause

The reserve of the table's share was kept for subscribers that have few flows from outside. It did not ask who opened them, so a scanner could both use it up and disqualify every subscriber.

## Fix

The reserve is for flows whose subscriber and remote address both have few. Half of it may also go to the first flow between any two (`inbound_has_room`). So one address never gets the last half, and a flooded subscriber can still be reached. Nothing is evicted.

**Still open:** a scanner with many addresses, or forged ones. Each of its flows begins just as a peer's does, so no refusal can tell them apart, and to evict unanswered flows would end true one-way streams. No fix was built for that.

## Test

`refresh::many_flows_to_each_subscriber_leave_room_for_a_peer` was the expected failure. `refresh::one_address_that_opens_few_flows_to_each_of_many_subscribers_leaves_room_for_peers` was seen to fail without the fix too.

`inbound::the_share_is_of_what_subscribers_leave` expected one address to get the whole share, which is this bug. Its 800 packets now come from as many addresses, and the same 50 pass.
The simulator's `inbound_has_its_share` follows the new rule: it excuses a refusal in the reserve for an address that has many, and none for a first flow while half the reserve is free.

## Cost

Behind one busy remote address, the last eighth of the share admits only one flow to each subscriber, and the last sixteenth none. A flow from outside is counted in two more trees when it opens and ends.

## Independent check
The changed test demands the same 50, and now the very first 50. The simulator's judge excuses just the refusals of the new rule.
That no refusal can tell a scanner from a peer holds only for a stranger. A peer at an address that the subscriber has a flow to, as in the expected failure, could be preferred. That needs a count of every flow by subscriber and remote address, and was not built. A cheaper way since has been: [nat-scan-from-many-addresses](nat-scan-from-many-addresses.md).
