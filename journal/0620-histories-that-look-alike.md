# Histories that look alike

## The problem
The manual promises less than "one fault changes no verdict" in several places, each time because two histories give a node the same input. [0520](0520-faults-by-their-own-records.md) weighed some of them by argument.
Here each was looked at for a sign that tells the two apart, and where there was none, the other side was built and run against the tests of the NAT and of the log.

## A sign was found
| Histories | The sign |
|---|---|
| A router without BGP sessions has no routes, or static ones | [Its packets, at any node](bugs/bgp-router-without-sessions-gives-no-time-back.md) |
| A router that has said AdminDown has stopped forwarding, or is idle | [Its echoes](bugs/router-with-bfd-turned-off-gives-no-time-back.md) |
| A SYN from far behind is the connection's own late copy, or a restart | [The flow's count of bytes](bugs/core-forged-reset-passes-outside-its-window.md) |
| A distant fragment was reordered, or is an orphan | [Whether its sender repeats identifications](bugs/sleep-fragments-of-a-busy-ipsec-gateway-are-given-up.md) |

## The other side was built, and lost
| Histories | Built | What it did |
|---|---|---|
| A far end's only keepalive was lost in a failover, or its flow had ended | [Every fault that a node sees is known](0620-every-fault-is-known.patch) | Three tests failed, among them the one that a flow only sleeps after such a fault. A dead node had its share of every shard's packets, so each crash opens the firewall to every ended flow of the cluster for another timeout. That changes many verdicts to save a few |
| Two silent nodes take packets, or are dead | [Flows that were quiet when that began keep their room](0620-suspected-flows-keep-their-room.patch), as do all that are owed time | 19 tests failed, most of them about new flows that need a port, a block or a record which only sleepers have. With a dead zone, those would be refused until an operator declares it gone |
| A late SYN of an earlier connection is refused, or a restarted client is | [No refusal passes before the SYN has come twice](0620-refusals-wait-for-a-second-syn.patch) | It delays every true refusal of that kind by a second, and two late copies get past it. The forger needs the SYN's exact number either way |
| Small packets of two subscribers are split further on, or are a traceroute's | [Those over 68 bytes are numbered, unless their TTL is low](0620-small-packets-are-numbered.patch) | A probe with a usual TTL was no longer quoted with its own identification, and every small datagram without "don't fragment" pays for a keyed hash. It helps only on paths under 576 bytes, where the receiver's checksum already refuses a mix |

Two narrower rules for the lost keepalive were weighed, and not built. To keep only flows that were due during the gap saves none whose keepalives come a second before the timeout or sooner.
To keep only flows whose far end has once broken a long silence needs a comparison in every packet, misses each flow's first keepalive, and still lets such flows in after their end.

## No sign, and nothing to build
| One history | The other | What Keel does |
|---|---|---|
| In a long partition with both sides in the routes, a server kept sending to the other side | Its flow had ended | It keeps the flows, and refuses new ones if the table fills |
| A lost node was in the routes for under a second, and lost a keepalive | It entered them just before its first heartbeat got through, as every returning zone does | It gives no time. 0.3.0 gave the whole absence, which is [that bug](bugs/core-returning-zone-revives-ended-flows.md). Like any fault of under a second, it lets flows sleep |
| A bit of a flow's key has flipped in the owner's memory | The packet opens a new flow | It opens one. A background walk would find the damage only after a busy flow had lost its port, and numbers and deadlines have no parity |
| The first of six handshakes on the same ports is live | Any other is | [It keeps five](bugs/nat-third-connection-displaces-live-one.md#what-no-rule-can-mend) |

A pending SYN keeps 26 bits of its number, because it shares one word with its offer to scale. That is no such pair. A record of its own would hold all 32, but would let anyone's SYNs take records, and was not built.
