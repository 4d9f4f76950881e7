# A class that is not translated has a route for each member

**Open.** An independent test of the latest fixes gave a class with `translate = false` 15,000 members. The router got 15,002 routes where 0.3.0 gave it one, and a rollback withdrew none. A limit on prefixes could so end the session in an upgrade, which was not tried.

**Cause.** [Such a class is now announced](api-bgp-leaves-out-a-class-that-is-not-translated.md), as it is written. A route stays while it is within `subscribers.prefixes`, since nothing says when its last untranslated flow has ended.

**Left to try.** Merging helps only members that adjoin, and changes the routes with every member, which a router that imports exact prefixes drops. Announcing the entry of `subscribers.prefixes` around them is stable and short.
But for one member in 100.64.0.0/10 it gives the outside routers all of that, so the operator would have to choose it.

**Test.** None.
