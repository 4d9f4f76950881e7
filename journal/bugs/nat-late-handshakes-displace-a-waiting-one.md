# nat-late-handshakes-displace-a-waiting-one

**What is left was not mended.** It has no expected failure any more: `three_late_handshakes_with_later_numbers_displace_one_that_waits_for_its_third_segment` pins today's behaviour.

## How it showed
It was [left open](nat-third-connection-displaces-live-one.md#what-no-rule-can-mend) when a flow got four places. Two connections have opened on the same ports, and a third waits for its third segment. Three late SYNs and their answers then take its place.

## Cause
Of the handshakes that had not opened, the one that came first gave way. But a late copy comes after the handshake that it is older than.

## Fix
The packets do say more. A clock drives a host's first sequence numbers (RFC 9293, section 3.4.1), so a late SYN lies behind the live one. Of the handshakes that the subscriber began, one that lies less than 2^29 behind another now gives way first (`former::is_outdated_by`).
That only chooses among those of which one had to go. The outside cannot choose these numbers, and no segment passes because of them.

A first form took any lead, and left out handshakes whose deadlines were over two minutes apart. It lost a live handshake to one of 140 s before, since Linux's clock goes half way round in 137 s, and each new SYN had prolonged the old record. Hence the limit on the lead.

## Test
`tcp_former::three_late_handshakes_do_not_displace_one_that_waits_for_its_third_segment` was the expected failure, and passes unchanged. It and `the_handshake_that_the_subscriber_began_last_outlasts_any_number_of_late_ones_…` were seen to fail without the fix.
`a_handshake_that_has_waited_for_minutes_…` is for the first form's mistake.

## Cost
If a host's first numbers are random, each pair has one chance in four of seeming to be in some order. A live handshake may then go before an older one, or be spared, by that chance.

## What no rule can mend
The numbers do not help if they are random, if the outside opened the connections, or, with Linux, if the copies are of SYNs that were sent over 34 s before the live one. Six connections then have the same packets whichever is live, and there is room for five.
More places only raise the number. That is `open_bug_three_late_handshakes_with_later_numbers_displace_one_that_waits_for_its_third_segment`.

## Independent check
**Held**, by reading and in random histories. The order only chooses among handshakes, and displaces no connection that has opened. With Fast Open the outside can move the inside's number after all, by up to 64 KB, but only by answering that SYN, with which it could displace the first answer before too.
The argument about six connections holds. The order among those that had opened [was wrong](nat-former-connection-displaced-by-its-deadline.md), and had been before.
