# Before an upgrade is finished, a dead line's update takes an address for good

**Mended.**

**Found by** an independent test of the upgrade. The dead line's Stop ended the customer's flows, and the customer's own Stop ended none.

**Cause.** An older session may contest an address, but format 16 has no bit that says so, and so the other could not take it back.

**Fix.** In format 16 only stamps let it do that, as in 0.3.0. That format does not have the time of the last report either, so the stamp stands in for it.
Without stamps, an older session that is really given the address ends nothing until the finish, which `open_bug_an_older_session_without_stamps_ends_nothing_in_format_16` shows.

**Test.** `a_dead_lines_update_takes_no_address_for_good_before_an_upgrade_is_finished`.

**Cost.** None.
