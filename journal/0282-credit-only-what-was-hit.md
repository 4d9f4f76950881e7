# 0282: Time goes back only to the flows that a fault hit

## The problem
`audit/run-kinds shared`, seed 1422752767, failed three checks. It did so again on the same programs: 110 idle far ends got in, 20 tunnels had two holders, and 6 packets of those were lost. The product was wrong each time, and the judge is unchanged.

| Count | After | Cause | Fix |
|---|---|---|---|
| 25 | All outside routers were lost | That counted as an outage of each shard, though hairpins went on | It is a cut of all outside routes while an inside router is left. A function that knows no cuts is hit by that of a whole side |
| 3 | IPv6 returned at the inside router, and a node was killed | The notes had only a digest of the cut, so the new owner gave the time to IPv4 too | The notes carry its routes or shards |
| 82 | A one-way partition | The side that still heard the other left the routes, and counted an outage. But the other side went on handing it every packet, and no flow lost one | Such a node has no outage while every lost peer is heard, its workers' datagrams arrive, and no entry of its own has changed since the cut |
| 20 and 6 | Any long fault | A tunnel that slept gave way to a neighbour's, though it might be sending into the fault | It keeps its far end |

With these the same seed passed every check.

## What was weighed
- **The new owner remembers the cuts that it saw**, in place of routes in the notes. That is exact for any size, but not for a node that never lost that router. The notes have 255 bytes, so a large cut is made coarser, by four bits of IPv4 at a time, and never smaller.
- **No credit on the side that hears, if both stay in the routes.** That would be wrong. If that side has etcd it takes shards, the deaf side never learns of it, and loses their packets. It stays [a limit](../docs/reference/known-limits.md#what-no-node-can-tell-apart).
- **A tunnel gives way if it sent after the fault began.** Every sleeper's last packet came before the fault's end, so none can be told from one whose packets were lost. The price is that while two nodes are dead and not forgotten, an ended tunnel keeps its neighbours from that far end.

## What stricter checks then showed
| Check | Found |
|---|---|
| `together`, with faults after which flows sleep | A planned move within 250 ms of a short fault forgot it, so flows expired where they should have slept. The owner now tells of a new fault at once |
| | `keel explain` gave a drawn port as certain if sleepers had to give way first |
| Bulk runs of the simulator, with rests held through leaps | The hold had been turned off there because seed 7 failed. That was a bug: jumps that add up to 25 days took a held deadline round, and the port rested for weeks. A record that is held for over a day now gets a new deadline |
| A model of `keel resume-etcd` | [A fork](bugs/etcd-server-returns-while-it-is-said-to-be-off.md) |
| 6,000 histories of expiry | Nothing. The one breach was seed 4439, which the notes of an ended suspicion had mended |
| 20,000 of them | Seed 17627. A new owner dates a suspicion from when the shard last served, and so joined it to one that had ended ten seconds before. A partition was then dated from that. It no longer does |

## The bench's 299 leaks on 48 machines
That run had 38% loss and 142 outages. The judge sent no late packet to an *address* that had lost packets for half a second, as one lane saw it. But the time goes to a whole shard, and a witness's lane sends an address a packet a second or so.
`leaks::an_outage_counts_for_every_address_…` shows such false leaks from a NAT that is right. A shard's losses now count together if they are under 50 ms apart. With the 500 ms of an address, stray losses would have turned the check off.
That explains such a report. The run was not repeated, so it is not shown that all 299 were of this kind.
