# After an exclusion, the pool's route was withdrawn

**Mended.** An independent test of the API and the connectors had a router import exactly the pool. After one exclusion, the next `keel apply` replaced the route by eight pieces, and no flow got an answer.

**Cause.** The excluded address was released, and the nodes announced the fewest prefixes that covered what was left.

**Fix.** An excluded address is never released. Prefixes are announced as they were written, and stay announced. See [0542](../0542-routes-as-they-were-written.md).

**Test.** Those of `routes` in keel-functions, such as `an_excluded_address_stays_the_clusters_and_in_its_pools_route`.

**Cost.** A router may have more routes: the former ones beside the new.
