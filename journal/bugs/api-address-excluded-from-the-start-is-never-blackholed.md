# An address that was excluded from the start was never blackholed

**Mended.** An independent test of the latest fixes flooded an address that the founding file excluded. It was announced with its pool, but there was no blackhole and no warning.

**Cause.** Such an address has no shard. Packets with no shard were dropped before the function could count them, and only an address with one could be given up. A small pool's spare addresses had the same fault.

**Fix.** The function hears of those packets too. Every address that a pool lists and does not use is counted, and may be blackholed.

**Test.** `a_flood_at_a_pools_address_that_has_no_shard_is_counted_and_may_be_blackholed`.

**Cost.** A packet with no shard is sampled like any other drop. Not measured.
