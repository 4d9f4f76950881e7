# 0650: The routes of subscribers that are not translated

## The problem

[0542](0542-routes-as-they-were-written.md) announced each prefix of a class with `translate = false`, and kept it for good. A class that a portal fills has a /32 for each customer: 15,000 members gave 15,002 routes, and every departure stayed in the policy.

## Options

| For | Option | Routes for 15,000 scattered members | Outcome |
|---|---|---:|---|
| Their number | Merge those that adjoin | 15,000 | It also changes routes with every member |
| | The /24 around each | 125, and up to 16,384 in a /10 | No bound, and it widens a /25 that was written on purpose |
| | The one prefix that covers them all | 1 | Nobody wrote it, so no router's filter has it, and it moves |
| | Always the entry of `subscribers.prefixes` | 1 | The simplest. But a class with one /24 in 100.64.0.0/10 would, in an upgrade, give the outside routers the whole /10 |
| | **As written up to 32, and then the entries** | 1 | Taken. Both forms are the operator's own words, and he chooses the second by how he lists the subscribers |
| Their end | Withdraw at once | | It cuts open flows off |
| | After the longest timeout | | A busy flow has no end |
| | **A later command looks for flows** | | Taken. Retired addresses are released in the same way |

The command lists the route's flows, and judges them itself, so no message changed. It first waits for the version to be in force, so that none can open behind the listing.
A former route that has a present member in it is never released: a router may import only that form.

## What is left

- After `keel policy rollback`, a route waits for the next `keel apply`, as a retired address does.
- A route that a 33rd departure replaces by its entry is withdrawn while it may have flows. They go on unless the router refuses the entry.
