# An upgrade withdrew the route of adjoining pools

**Mended.** An independent test of the latest fixes upgraded a cluster from 0.3.0 whose two pools were the halves of a /24, behind a router that imported only that. With the last node the route was gone, and 0 of 20 flows got answers.

**Cause.** [Announcing routes as they were written](../0542-routes-as-they-were-written.md) kept the former routes of its own policies, but not the fewest prefixes that 0.3.0 announces for a policy of format 16.

**Fix.** A policy with no `former_routes` has those prefixes as its former routes, and later versions keep them like any other. A policy of format 17 lists them, even if there are none, wherever that makes a difference.

**Test.** `what_format_16_announced_for_adjoining_pools_outlasts_the_upgrade_and_later_changes`.

**Cost.** An upgraded cluster announces both forms. A release of addresses before its first change in format 17 goes by the fewest prefixes, as in 0.3.0, beside those that are written.
