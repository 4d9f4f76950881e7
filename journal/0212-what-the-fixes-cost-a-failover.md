# What the fixes since format 15 cost a failover

`keel-lab bench harborline-failover.toml --nodes 4 --wire memif --pace 0.6`, on 32 quiet EPYC vCPUs, with `dbe260c5` and a build that has [sleeping flows](0175-expiry-by-credit.md) taking turns. That build had most of the other fixes too, and numbered small packets. No run was void. None had a breach, an unjudged flow or a dropped probe.

| | `dbe260c5` | With the fixes |
|---|---|---|
| Passed | 3 of 3 | **0 of 3** |
| Packets a core, thousands a second | 667, 673, 682 | 684, 668, 673 |
| p99, ms | 0.83, 0.66, 0.59 | 3.20, 5.06, 4.83 |
| Lost, % | 0, 0, 0 | 0.056, 0.132, 0.071 |
| Refused, % | 0, 0, 0 | 1.11, 2.19, 4.43 |
| Longest outage, ms | 24, 26, 31 | 102, 126, 134 |
| Two copies again, s | 1.46, 1.49, 1.27 | 2.69 each, after the pause |
| Frames that found a ring full, thousands | 11, 10, 12 | 159, 316, 214 |
| Records expired, millions | 22.3 | 12.2 |
| Sleepers that gave way, millions | | 3.96 |
| Bytes for a copy of a flow | 326 | 335 |

The cause was not traced. Sleeping is the suspect: after a failover every flow that times out is kept for another timeout, so tables fill to seven eighths, and each new flow then has to end a sleeper first. A second fault meets that state.

Sleep after a mere failover is what saves a flow whose one keepalive was lost in it. It stays, since a lost flow comes before a missed limit. Not tried yet:

- Let the sweep make room in bulk, ahead of new flows, and not one record for each.
- Let only those flows sleep whose deadline leaves room for a packet that the fault can have lost.
- The same runs with that one condition off, to see whether sleeping is the whole cause.

`make count` gave 1,910 instructions for the average packet at `dbe260c5`, 1,933 with the new expiry and the count of every packet, and 1,957 in this build.
