# A new account's update without `Acct-Session-Time` ends nothing

**Mended.**

**Found by** an independent test of features in combination: the last customer's flow and mapping outlived two messages of the next account.

**Cause.** Flows were ended only if the message said when its session began.

**Fix.** Such a message is taken to be about the present, as the manual's table says.

**Test.** `a_new_account_ends_what_was_silent_at_the_last_ones_last_report_however_old_its_session_is`. It failed before.

**Cost.** If both the Stop and the next Start were lost, and the BNG leaves that attribute out, the new customer's flows end once.
