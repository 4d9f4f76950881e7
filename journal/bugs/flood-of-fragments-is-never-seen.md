# A flood of fragments is never seen

**Mended.**

- **Found by** an independent test of floods.
- **How it showed.** An address got 8,000 last fragments a second, with `pps` at 500. They counted as `drop_fragment`, but the address was not named, warned of or blackholed.
- **Cause.** Only a packet that was dropped as it came was charged to an address. A fragment waits, and was given up only once 8 MB of others had pushed it out.
- **Fix.** Every fragment that reassembly drops is charged to its own destination. Each that comes also gives up two datagrams that have waited for two seconds, so a slow flood is counted in time, and old orphans are not all charged at once. Reassembly goes by the worker's clock for that, since shards' clocks cannot be compared.
- **Test.** `fragments::a_flood_of_orphans_is_counted_against_its_address_within_two_seconds`.
- **Cost.** One more lookup for each fragment that waits. Such a flood shows two seconds later than another.
