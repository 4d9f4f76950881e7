# A new policy gave out a blackholed address for a moment

The independent check of the promises ran `keel apply` during a blackhole. Each time, 10 to 21 of 1,500 new subscribers were put on that address. Their flows emitted, and were then ended.

**Cause.** The workers avoid an address by a variant of the plan. Each new version replaced that, until the node's next look up to half a second later.

**Fix.** A node makes the variant together with each new version, and its workers go straight to that. So a version takes twice as long to make while an address is avoided.

**Test.** `a_new_version_avoids_a_blackholed_address_from_the_start_unless_that_has_been_released`. It was written with the fix; what failed before is the independent check, on the real programs. That now found 0 of 1,500 after each of two applies.
