# A small pool was announced address by address

**Mended.** An independent test of the API and the connectors had a router import exactly the pools. The members of one with fewer addresses than shards got no answers.

**Cause.** The routes covered the addresses that had been dealt to shards, and such a pool keeps some spare.

**Fix.** Prefixes are announced as they were written. See [0542](../0542-routes-as-they-were-written.md).

**Test.** `a_small_pool_is_announced_with_its_spare_addresses`.

**Cost.** Nothing.
