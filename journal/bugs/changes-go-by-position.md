# Removing one forward showed all later ones as changed

A trial of an operator's week removed the first of ten forwards, and `keel edit` printed ten lines with `-` and nine with `+`. With 5,000 the API's answer and the history had 10,000.

**Cause.** An entry without a name was compared together with its number.

**Fix.** The most entries that both lists have in the same order give no line. Comparing them as sets would have hidden a rule that moves.

**Test.** `entries_that_only_get_other_numbers_give_no_line_and_one_that_moves_does`. It was written with the fix; the old program's output is the trial's.

The same trial was warned that "`log.protocol` is over UDP" when only a further collector was. That one is now named: `the_collector_that_is_over_udp_is_named`.
