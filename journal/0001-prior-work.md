# 0001: What prior work does, and what Keel takes from it

## Problem
A server holds 1.67 M flows and changes them 1.25 M times a second. When it dies, another must go on within 300 ms
with the same state. Nothing here was measured by us: figures are the authors', mostly from their abstracts, and their
hardware differs.

## Three families

**Roll back and replay.** FTMB (SIGCOMM 2015) snapshots the middlebox, logs its input and the order of its shared
accesses, and holds output until what it depends on is logged. It adds about 30 µs, but rebuilds state in 40 to 275 ms,
which is most of our budget. Remus (NSDI 2008) holds a whole virtual machine's output for each checkpoint, tens of
milliseconds. REINFORCE (CoNEXT 2018) batches opportunistically and adds about 400 µs, but needs a packet log upstream,
which is one more stateful box.

**Keep a warm copy.** Pico Replication (SoCC 2013) checkpoints single flows, so that a failover is only a reroute. Chain
replication (OSDI 2004) keeps each replica a prefix of the one before. FTC (SIGCOMM 2020) sends state changes along
with the packet to the next middlebox of a chain. RedPlane (SIGCOMM 2021) and StatelessNF (NSDI 2017) move the state to
a store, and pay a trip for it.

**What operators run.** conntrackd, Jool's joold and VPP's NAT replicate after the packet has left. pfsync can hold a
flow's first packet, but lets it go after 20 ms. SONiC's SmartSwitch waits for its standby when a flow opens or closes,
and does not replicate TCP sequence numbers. Each has a moment in which the outside has seen what only one node knows.
Their users' complaints are alike: resets at failover, two masters after a stall, a sync queue that overflows, and
copies that diverge unnoticed.

## What we take

| From | Idea | In Keel |
|---|---|---|
| FTMB | Release by comparing sequence numbers | The gate |
| Pico, FTC | Ship results and keep the backup warm; every server is both owner and backup | The backup runs the owner's table code |
| Chain replication | The prefix invariant | Rule 3, and the levelling of logs |
| REINFORCE | No batch timer, several batches in flight | A batch leaves when input runs dry |
| Vertical Paxos, PacificA | Consensus picks the configuration and stays off the data path; one survivor can seal an epoch | etcd and rule 2 |
| Harp, Cheap Paxos | A stand-in that starts with only new changes | First touch, so that 100 MB of copying is outside the 300 ms |
| FaRM | Heartbeats on their own urgent thread; paced re-replication | The pulse thread; the background copy |
| Rapid, Lifeguard | Act on several observers; a slow node doubts itself | The detector |
| Ananta | Ports belong to a partition, in blocks | The shard |
| Copysets | Choose how widely copies scatter | Placement's width |

## What we leave
- **Replay.** One thread for each shard makes an access log pointless, and a warm backup makes replay so.
- **Leases.** They would let a packet that changes nothing skip the wait, but every packet changes a counter, and a
  lease trusts clocks across exactly the pauses that we have to survive.
- **A shared port pool.** It would be the one piece of distributed state, and the hottest.
- **Any fallback that releases packets**: a timer, a full queue, a standalone mode. Keel drops instead.
