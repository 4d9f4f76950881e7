# A late Stop ended the next customer's flows of FTP and PEER

**Mended.**

**Found by** an independent test of features together.

**How it showed.** A Stop that came 6 s late ended an invitation and a flow of PEER that were under a second old.

**Cause.** Both had a deadline that was nearer than their timeout, and the difference was taken for silence.

**Fix.** PEER gives a whole timeout, as a packet does. An invitation's minute is its timeout, in `IdleTimeouts::of_flow`.

**Test.** `pcp::the_flow_of_a_peer_has_a_whole_timeout_and_so_does_not_seem_silent`, and `gateways::an_invitations_minute_is_its_timeout_so_that_it_does_not_seem_silent`.

**Cost.** A flow of PEER outlasts a shorter lifetime that was asked for.
