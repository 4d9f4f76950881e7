# BGP left out the classes that are not translated

**Mended.** An independent test of the API and the connectors put a subscriber into such a class. Its packets left with its own address, to which the router had no route.

**Cause.** The routes went only by `nat.enabled` and the family.

**Fix.** Such a class's prefixes are announced, and stay so while they are subscribers', since open flows keep their address. See [0542](../0542-routes-as-they-were-written.md).

**Test.** `subscribers_that_are_not_translated_are_announced_for_as_long_as_they_are_subscribers`.

**Cost.** The policy keeps each prefix that has left such a class.
