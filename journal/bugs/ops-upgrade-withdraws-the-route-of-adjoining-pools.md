# An upgrade withdraws the route of adjoining pools

**Open.**

**Found by** an independent test of the latest fixes. A rolling upgrade from 0.3.0 withdraws the route that 0.3.0 announced for adjoining pools, so every open flow loses its answers.

**How it shows.** No fault. `nat.pool` is 198.18.0.0/25 and a named pool is 198.18.0.128/25. 0.3.0 announces 198.18.0.0/24, which is all that the router imports. The nodes are upgraded one by one.

- Expected: The /24 stays announced, and open flows get their answers.
- Got: Each upgraded node announces only the two /25s. With the last one the router has no route, and `keel status` says nothing of it.

**Cause**, by reading. `Plan::outside_routes` in keel-functions/src/plan/routes.rs. A policy that 0.3.0 stored has no `former_routes`, and the fewest prefixes over all pools, which that release announced, are neither announced nor kept by `keep_routes_of`.

**Test.** `ops-upgrade-withdraws-the-route-of-adjoining-pools`, which is expected to fail, in `open-bugs/cases`.
