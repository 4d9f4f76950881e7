# A NAT-PMP renewal moved the mapping unnoticed

**Mended.**

**Found by** an independent test of homes' gateways and PCP.

**How it showed.** After its address was excluded, a renewal gave the same port on another address. The answer has no field for that, and the epoch ran on.

**Cause.** The epoch was the shard's, and knew nothing of one subscriber's address.

**Fix.** The epoch is the subscriber's, and begins again when an answer has another address than the last. A lease that must move now stays until the new one is granted. See [0551](../0551-each-pcp-client-has-its-own-epoch.md).

**Test.** `pcp::the_epoch_begins_again_for_a_client_whose_mapping_has_moved_or_was_taken_away`, and `pcp::a_mapping_that_must_move_stays_if_its_renewal_is_refused`.

**Cost.** That of the record.
