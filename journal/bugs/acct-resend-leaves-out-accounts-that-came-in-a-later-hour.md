# `keel resend` leaves out delayed messages of accounts

**Mended.**

**Found by** an independent test of accounting. It sent none of ten Stops, and exited with 0.

**Cause.** A message is filed under the hour in which it came, and only the period's own hours were read.

**Fix.** It reads all later hours of accounts too, since no delay is too long to be accepted.

**Test.** `an_account_is_found_although_its_message_came_in_a_later_hour`.

**Cost.** To send an old period's accounts takes as long as to read all since.
