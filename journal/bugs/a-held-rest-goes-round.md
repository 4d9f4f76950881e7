# A rest that is held through jumps of the clock goes round

**Mended.**

- **Found by** the simulator's bulk runs, seeds 7 and 32, once they no longer hid the hold.
- **How it showed.** Ports still rested long after `nat.port_rest_s` of true time.
- **Cause.** A rest is [held](../0181-time-that-may-not-have-passed.md) by putting off its alarm, and its deadline stays. After jumps of 25 days in all, that deadline seemed to lie ahead.
- **Fix.** A record that is held for over a day past its deadline gets a new one, through the log.
- **Test.** `skips::a_rest_ends_after_jumps_that_add_up_to_weeks`. Each bulk run now checks that its last rests are neither cut short nor late.
- **One jump of over 24 days** still made a rest seem to end weeks later. No alarm rang, so nothing could correct it, and a deadline that has gone round looks like that of a long rest. Now a shard's clock takes no step of over 14 days, which is more than any deadline lies ahead.
  The test is `skips::a_rest_ends_after_one_jump_of_weeks`. It costs a comparison for each reading of the clock.
