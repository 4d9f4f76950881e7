# PCP's epoch outlived the mappings

**Mended.**

**Found by** an independent test of features together.

**How it showed.** `[pcp]` was off for 35 s. The mappings were gone, and the epoch had counted on.

**Cause.** A lease and the epoch each noticed the policy at a review of their own, every 30 s and every 60 s. `keel flows kill` never touched the epoch.

**Fix.** Whatever takes a lease away goes through `revoke`, which removes its subscriber's epoch in the same transaction. See [0551](../0551-each-pcp-client-has-its-own-epoch.md).

**Test.** `pcp::the_epoch_begins_again_for_a_client_whose_mapping_has_moved_or_was_taken_away`.

**Cost.** That of the record.
