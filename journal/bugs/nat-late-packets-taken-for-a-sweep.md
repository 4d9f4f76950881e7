# nat-late-packets-taken-for-a-sweep

**Gone with its code.** [A plain rule for sweeps](../0060-a-plain-rule-for-sweeps.md) has replaced the rule that this describes, and its expected failures. [SECURITY.md](../../SECURITY.md) says what a forger can still do.

## How it showed
The fix of [nat-sweep-widens-by-fifteen-ports](nat-sweep-widens-by-fifteen-ports.md) ended an honest far end's streams. Slow streams filled most of an address of 1,024 ports. Two ended in every 151 s, the far end sent one late packet to each, and new ones began.
In 1,500 such rounds it lost 38 streams with 900 ports in use, 809 with 980, and 97 with blocks of 8 ports. Without that fix it lost none.

## Cause
Ports are drawn among the free ones, and on a full address those are just the ones that have lately been given up and missed. So a new stream was *foreseen* as often as one time in four, and not one in 64,512.
Each such flow was noted as a miss at every review, and 16 of them made each other fail, however many true streams the far end had.

## Fix
Foreseen flows are weighed against the far end's streams. Once the outside keeps 16, they and the misses must together be as many as the streams. Only real misses count towards the 16 that make a flow *guessed*.
The flows are counted from the records (`FarEnds::foreseen_by`), so a new owner has the count at once. For that the mark is now one of the bits that the derived state is shown.

## Test
`refresh::trickles_on_a_full_address_go_on_though_their_far_end_sends_a_late_packet_to_each_that_ends` was seen to fail without the fix. The runs above now lose no stream. No existing test was changed.

## Cost
The mark has moved within the record, and its last four bytes are spare again. The instructions were not counted.

27 slow sweeps were run for 1,200 rounds, with steps of 1 to 15 ports, on an address where 30% to 65% of the blocks had queries to the swept server. Of the nine without takeovers, two got subscribers refused before the fix, and none after it.
Of the 18 with a takeover every 7 to 83 minutes, ten did before, and twelve after.

## What is left
Those sweeps win because so many guesses hit a live query, and miss nothing. An honest far end with 90 slow streams, and 35 more that drew ports which it had missed, shows the node the same flows and the same misses, and must keep them.
`refresh::open_bug_a_slow_sweep_of_an_address_that_is_half_full_of_queries_to_one_server_leaves_room` shows it, and failed before this fix too. Misses that outlasted a takeover would narrow it, and were not tried. [Later attempts](nat-slow-sweep-of-a-busy-address.md) failed.

## Independent check
The three marks lie in the bits of a connection's FIN, RST and gap. Whatever they are read for is first checked to be TCP's or not, and former connections have their bits in the two counts, so nothing overlaps.
The derived state does not recount a flow for the foreseen mark alone. It need not: the mark is set only in a new flow, which the outside does not yet keep, and a backup is shown every change in order.
60 runs of 6,000 random steps, with UDP, pings, hairpins, kills and takeovers under three kinds of filtering, brought no panic, and no such change of a kept flow.

Both judges are stricter than they were, and ask no more than the NAT's own rules.
- `may_withhold_refresh` changed only for a swept flow, and only a test with fixed seeds has those.
- `inbound_has_its_share` changed only where the share is 64 or more and nearly gone, but not quite. Over 600 seeds came to no such refusal. The NAT did [refuse a called peer](nat-called-peer-reconnects-in-a-scan.md) there, which is mended.
  The judge does not count former connections, but those seeds made none: no mixed connection closes or changes its first number.
