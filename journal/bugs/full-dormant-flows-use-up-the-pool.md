# Dormant flows use up the pool

**Mended.**

- **Found by** an independent test of the core under faults.
- **What was seen.** While a zone was down, homes that came online got no port, from a pool in which a fifth of the ports had a live flow.
- **Cause.** A home whose block was full of its own sleepers took another, since sleepers gave up ports only after a refusal. Its first block kept its long flows and its last had the newest, so no block slept wholly, and none could be freed.
- **Fix.** On an address that is over half taken, a home's own sleepers give up a port before it gets a further block. To do that always would end dormant flows beside an empty pool. To wait for the last eighth would leave newcomers only that.
- **Test.** `sleep::once_half_of_an_address_is_taken_a_home_uses_its_sleepers_ports_before_another_block`.
- **Cost.** On such an address a dormant flow gives way sooner, though never before its port has rested.
