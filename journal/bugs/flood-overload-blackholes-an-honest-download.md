# An overload blackholes an honest download

**Mended.**

- **Found by** an independent test of floods.
- **How it showed.** While a worker was overloaded, one home's download of 1 Gbit/s counted as 59,000 drops a second. Its address was blackholed for ten minutes, and all its neighbours lost their flows.
- **Cause.** Packets over a subscriber's share are dropped before any lookup, and all were counted like those for a closed port.
- **Fix.** The shard's owner looks up one in 17 of them, and counts them only if that has no record. Other nodes count none, since they cannot tell.
- **Weighed.** To count none would leave a sixty-fourth of a flood that overloads a worker, which can be under the default `pps`. To scale the counted drops up by that would let some hundred stray packets a second convict a download.
- **Test.** `overload::a_heavy_download_is_no_flood_and_packets_for_a_closed_port_are`.
- **Cost.** That lookup. A flood that comes in at only one other node, and overloads it, is counted by the sixty-fourth that it hands off.
