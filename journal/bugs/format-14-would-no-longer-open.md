# An etcd or a snapshot in format 14 would no longer open

**Found by** a review of the design, before any release had it.

**Effect.** A release that spoke formats 15 and 16 refused a cluster or a snapshot in 14, and one in the midst of the upgrade to 15. The
migration from 13 ended in 14, so that was refused too.

**Cause.** The migration ended in the format of the sealing, which had happened to be the oldest that the program spoke.

**Fix.** It ends in the oldest that the program speaks, from any earlier one: [the design](../0170-opening-what-any-release-stored.md).

**Tests.** `migration::since_14`, and `migration::all_that_a_release_stored_is_carried_over`.
