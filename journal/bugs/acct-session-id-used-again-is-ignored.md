# A session id that is used again is ignored

**Mended.**

**Found by** an independent test of accounting: after a BNG's restart, a session with an earlier id inherited flows, its Stop ended none, and `keel who` denied it.

**Cause.** The node asked only of the latest session whether it had begun again. `keel who` made one span of all reports with one id, and ended it at the first Stop.

**Fix.** Both ask `Stay::is_begun_again_by`, and the node lets an earlier id follow the known session if its stamp and age say so. [The model](../0530-who-had-an-address-when.md) says what is left without stamps.

**Test.** `an_id_that_comes_back_after_another_customer_is_a_new_session` and `an_id_that_is_used_again_is_another_session`. Both failed before.

**Cost.** None that can be measured.
