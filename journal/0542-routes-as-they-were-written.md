# 0542: Routes as they were written

## The problem

A node announced the fewest prefixes that covered its addresses. Routers commonly import exactly the prefixes that they were told of. So any change of that cover was an outage for a whole pool: one released exclusion made eight pieces of a /24,
a neighbouring /24 made a /23 of both, and a small pool's spare addresses left /32s.

## Options

| Option | Outcome |
|---|---|
| Never release an excluded address | Needed, and it mends the first of those alone |
| Announce what the policy lists now | The policy did not keep `nat.pool` as it was written, only its founding form and each shard's pieces. And a split pool, or one that is retired with flows on it, would still lose its route |
| Release only whole routes | One subscriber who never leaves would keep a whole /22 |
| Keep a route while any address of it is the cluster's | It would draw the traffic of released addresses that someone else covers with a shorter prefix |
| **Announce what is written, and keep each former route while all its addresses are the cluster's, or any is draining** | Taken |

The policy has `nat.pool` only if it was not written in the fewest ranges, and `former_routes` only for what neither that nor the founding pool gives. So the usual policy is the same in formats 16 and 17, and an edit that changes nothing stores nothing after an upgrade.
Until the upgrade is finished neither is stored. A node then announces the founding pool, the named pools, the fewest prefixes for `nat.pool`, and what 0.3.0 announces: the fewest for all addresses that are not released.
Those were left out at first, which [withdrew a route in the upgrade](bugs/ops-upgrade-withdraws-the-route-of-adjoining-pools.md). To announce them always would need no state, but would give a new cluster a small pool's single addresses, and prefixes that nobody wrote. So they are what an absent `former_routes` means.

## What is left

- Releasing a part of a prefix withdraws it, in favour of the parts that the operator wrote. A router must import those first. The manual says so.
- Two prefixes that are rewritten as one stay announced beside it, for as long as their addresses are the cluster's.
- A subscriber that left a class with `translate = false` kept its route. [0650](0650-routes-of-untranslated-subscribers.md) ends that.
