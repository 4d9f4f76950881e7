# A Stop that is a little late ends the next customer's first flows

**Open.**

**Found by** a review of the code.

**Cause.** A Stop that was up to two seconds late ended all that was opened until two seconds after its time, and one with neither a delay nor a stamp always counted as prompt.

**Fix, in part.** A stated delay is exact enough to go by. A BNG may round its delay up, so the next Start ends what such a Stop has left.

**Tried, and taken back.** `Acct-Session-Time` could date a Stop that has nothing else. But any BNG that counts less than the session's whole time then makes a prompt Stop seem late, and its flows reach the next customer.
The test of all settings has such a BNG, and 129 of its stories failed.

**What is left.** A stamp alone is rounded down, and is by another clock. A Stop that it shows to be 1.5 s late may be a prompt one, and to spare the flows of that time would give them to the next customer.
A Stop with no times is the same bytes whether it is late or not. No rule can be right for both.

**Tests.** `a_report_that_states_a_short_delay_leaves_the_next_customers_first_flows`, and for the rest `open_bug_a_stop_that_does_not_show_that_it_is_late_ends_the_next_customers_flows`.

**Cost.** None.
