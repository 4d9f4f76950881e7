# Identifications repeat after short bursts

**Mended.**

- **Found by** an independent test with a torrent's bursts and a tunnel.
- **How it showed.** After bursts to 150 peers, slow flows that shared a counter with a fast tunnel saw identifications again within 3 to 8 s.
- **Cause.** A burst took one of an address's 128 counters for busy destinations, and kept it for a whole timeout. The tunnel then had to stay on its shared counter.
- **Fix.** When all are taken, a destination that has become quiet goes back to its shared counter. That skips what the destination has had meanwhile, so it sees no number again either. The one that needs the least skip goes.
- **Test.** `identifications::nor_after_bursts_to_more_servers_than_can_have_counters_of_their_own`.
- **Cost.** Up to 128 hashes when a destination becomes busy and no place is free.
