# A router whose IPv6 flaps ends flows that keep sending

Found by an independent check of recorded traffic. IPv6 on the outside router's link went down for 0.45 to 0.75 s, again and again. 43 and 48 of 60 streams were lost, and none if IPv4 flapped too.

- **Cause.** A cut of under a second was forgotten as it ended, however many there were.
- **Fix.** Short cuts add up by the rule of [breaks](flows-expire-in-short-breaks.md), and their time does not count against the timeout that an earlier one gave.
- **Test.** `partial_outages::short_cuts_add_up_unless_their_router_is_back_for_four_times_as_long`.
- **Cost.** Idle flows behind such a router stay until it has been up for a timeout in all, while there is room.
