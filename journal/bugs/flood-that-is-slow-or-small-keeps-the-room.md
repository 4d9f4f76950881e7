# A flood that is slow or small keeps the room

**Mended.**

**Found by** an independent test of [the rule for what a flood has left](../0610-which-flows-a-flood-has-left.md), which had caused it.

**How it showed.** Clients stayed shut out after a scan of 8 callers a second, and after 105 senders had repeated themselves at a room of 99.

**Cause.** Each second of refusals was judged alone. No second of the scan had ten callers. The 105 were a flood only until their first refusal, since just six were refused, so their later packets looked like signs of life.

**Fix.** Callers are counted over [a whole spell](../0614-a-flood-is-a-spell-of-refusals.md), which gives a flood its pace and its end.

**Tests.** `a_slow_scan_is_a_flood_once_ten_of_its_callers_are_refused` and `senders_that_repeat_have_left_their_flows_wherever_in_their_round_they_stop`.

**Cost.** Real senders that start in turn, and overfill a room by ten or more, are taken for a flood at a slower pace than before.
