# nat-scan-from-many-addresses

**What is left was not mended.** It has no expected failure any more: `a_scan_from_many_addresses_keeps_out_strangers_until_its_flows_end_and_harms_no_other_flow` pins today's behaviour.

## How it showed
With open filtering, a scan from 1,000 addresses used up the table's share for flows from outside. Then not even the server that a subscriber was talking to could reach it from another port.

## Cause
The [reserve](nat-scanner-fills-inbound-share.md) went only by how many flows each party had, and each of the scanner's addresses has one.

## Fix
**In part.** With endpoint-independent filtering a mapping remembers the last six addresses that it opened flows to, in bytes of its record that were unused. The last eighth of the reserve is only for those, and the subscriber's being flooded is not held against them.
Each such address must itself have few flows, so one popular name cannot be forged to take it all. That serves the peers that hole punching and servers with a second port depend on.

**A stranger is still kept out, and no rule can help that.** Take the scan, and then one true peer. Now take 1,000 true peers whose subscribers do not answer, and then one scanner. Keel gets the same packets. The first 1,000 must be let in while there is room,
and each is promised its timeout. To let in the last, one of them must be ended early, which in the second history cuts a stream for a scanner's sake. Two ways round were weighed:
- *Replace the oldest unanswered flow* breaks that promise, and fails wherever subscribers answer a scan, as any host does a SYN.
- *Forward without a record* makes each answer open a flow of the subscriber's own, so an outsider could use up its quota.

## Test
`refresh::a_scan_from_many_addresses_leaves_room_for_a_peer_that_was_called` was the expected failure. `refresh::a_scan_of_every_subscriber_leaves_room_for_the_last_six_addresses_that_a_mapping_called` was seen to fail without the fix too.
`refresh::open_bug_a_scan_from_many_addresses_keeps_out_a_peer_that_was_not_called` shows what is left.

The simulator's `inbound_has_its_share` follows the new rule: with that filtering it excuses a refusal in the last eighth of the reserve, which in its tables is one record at most.

## Cost
With that filtering, strangers and untranslated flows from outside have a 64th less of the share, and opening a flow changes up to 24 more bytes of its mapping in the log. A forger who knows many addresses that subscribers call can still take what is kept for them.

## Independent check
By reading: nothing takes a mapping's addresses for a connection or a silence, since each such use first asks for a flow. They are in the record, so a new owner has them. Nothing was found.

`inbound_has_its_share` excused the refusal of a called address too, in the last eighth of the reserve. It no longer does. It goes by the mapping's own list, which `refresh::` holds.
