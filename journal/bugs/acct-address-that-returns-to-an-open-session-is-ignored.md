# An address that comes back to an open session is ignored

**Mended.**

**Found by** an independent test of features in combination: Alice's session had the address, then Bob's, then hers again. Her Stop ended nothing, and `keel who` proved nobody.

**Cause.** A session that another had followed was over for good, though it had not stopped. In `keel who`, any rival spoilt the whole of a span.

**Fix.** An update that is stamped after the known session's Stop takes the address back. A proof goes by the two messages nearest to the time.

**Test.** `an_address_may_come_back_to_an_open_session` and `an_address_may_come_back_to_a_session_once_the_other_has_stopped`.

**Cost.** None that can be measured.
