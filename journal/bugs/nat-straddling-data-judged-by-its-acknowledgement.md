# nat-straddling-data-judged-by-its-acknowledgement

## How it showed
Two wrong verdicts were left by [nat-rst-after-longer-retransmission](nat-rst-after-longer-retransmission.md). Forged data with an old timestamp that straddled its sender's end made a forged RST exact, and so ended
a live connection. And a true RST after a retransmission with new data in it was doubted if over 65,535 bytes were on their way in the other direction.

## Cause
Whether straddling data was in order went by its acknowledgement number alone, and by too narrow a range of those. The record did not have the number that tells.

## Fix
A sender begins a retransmission at its first unacknowledged byte. So the record now keeps how much each end had unacknowledged when it last had any (`tcp/flight.rs`), and straddling data is in order
only if it begins exactly there, and its receiver would take its acknowledgement. To guess that is as hard as to guess an exact RST, whatever else the forger knows, so no timestamps are needed. The length stays when all has been acknowledged, since that acknowledgement may be lost.

That alone was too strict: `audit/run tight` found 3 of 762 expired flows still open (G5). A retransmission may be cut into other pieces, so that a later piece straddles. So once a segment has set out from the
exact beginning, any piece may straddle until the end moves or more is acknowledged.

**Left open then, and [since mended](#the-open-corner-mended):** in that round trip a forged piece is believed too. A second length for each end would close it, and the counts have no
more bits to spare. A larger record was not tried: the log's deltas are built for 64 bytes.

The 13 bits for each end are the top ones of the flow's two counts. The record is still one cache line.

## Test
`tcp_ignored::data_with_an_old_timestamp_that_straddles_the_end_makes_no_rst_exact` and `an_exact_rst_after_a_longer_retransmission_ends_a_fast_upload` were the expected failures. The second is unchanged.
The first could never have passed, since its two waits came to 7,442 s and the timeout is 7,440. It now makes each of its two checks on a connection of its own.
`only_data_that_straddles_from_where_the_flight_began_makes_an_rst_exact` tries other beginnings, and `any_piece_of_a_retransmission_may_straddle_the_end_until_that_is_acknowledged` the pieces. 

## Cost
- A true retransmission with new data that begins anywhere else (after a lost partial acknowledgement, or 2,048 bytes or more back) counts once it is acknowledged, as data beyond a gap does. If an RST follows at once, and
  no acknowledgement or no answer to it is seen, the flow waits for `timeouts.tcp_s`. Before, such a one was believed unless a fast upload was under way.
- A flow's count of bytes wraps at 2^51, which is 21 days at 10 Gbit/s, and its packets at 2^50. The format is 11.
- Every segment updates both lengths, which can add four bytes to its change in the log. The instructions were not counted.

## The first case
With the final rule, `audit/run tight` on the seed that had shown the three had no breach, and G5 held for 1,338 expired flows.

## Independent check
The old timestamp test could indeed never pass, and its two checks are kept. The open corner is not shown to be beyond a fix: it lacks 22 bits. Keeping the next piece's beginning in place of the flight's needs none,
but would doubt a second, longer retransmission, and so hold a flow that was truly reset. That was weighed and not built.

## The open corner, mended
**Fix.** While a flight is being sent again in pieces, the record keeps where the last piece ended as well. Only data that begins there, or where the flight does, may straddle the end. The 11 bits are lent by the count that the
flight lies in, and only while that is below 2^38, so both counts stay exact and the record is no larger. To narrow the counts for good was ruled out, since they are held to be exact past 2^48.

**Test.** `tcp_ignored::forged_data_that_straddles_the_end_amid_a_retransmission_makes_no_rst_exact` was the expected failure, and is unchanged but for its name. It failed without the fix, as did
`amid_a_retransmission_only_two_beginnings_make_an_rst_exact`, which tries every beginning. `flight::tests` checks the counts.

`any_piece_of_a_retransmission_may_straddle_the_end_until_that_is_acknowledged` had a case that sent bytes 0 to 50 again and then straddled from 2,500, which is the forgery itself. It now sends the pieces between, and also
demands that 2,499 and 2,501 are not believed.

**Cost.** If a piece is lost or overtaken before Keel, or the count has passed 2^38 (275 GB; [since lowered](nat-latest-connection-expires-early.md#cost) to 137 GB), a later piece that straddles counts only once it is acknowledged. If an RST follows at once, the flow waits for `timeouts.tcp_s`. With a lost
piece the packets are those of the forgery, and to hold a dead connection is the lesser harm.

With this and the fixes for late segments that came with it, `audit/run tight` had no breach, and G5 held 3,999 times. `keel-count` gives 2,319 instructions for the average packet and 1,598 for a TCP packet, where the record has 2,328 and 1,613.

**An independent check** read the change and its test, and found nothing. The case that `any_piece_of_a_retransmission_…` lost is packet for packet the forgery, and the new cases are stricter on both sides of the true beginning.
