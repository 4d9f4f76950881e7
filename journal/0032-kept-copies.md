# 0032: A replaced holder keeps its copy, and the owner retains the log for it

## Problem
A node that stalled for 150 ms was replaced. It woke with its memory whole, and threw its copy away, because a copy that had missed an
epoch could not be brought up to date. If its partner then died in the seconds that the new copies take, the shards that the two had
shared were gone: `workloads/pause-then-kill.toml` lost 705,000 flows at `f2f5b20`, though only one machine had lost its memory. Such
stalls come with no fault at all on virtual machines, and each one also cost a full copy of the node's flows, twice.

## The designs that were weighed
Only the first was built. The costs of the others are estimates, and their faults were found in abstract models.

| | **Retain the log** | Overlay, and merge | Layers of slots |
|---|---|---|---|
| The idea | As in Harp: the replaced holder is a backup that lags and is not waited for. The new backup stores the log that it lacks | The new backup holds the slots that changed, and they are merged into the old table | The same, with a layer for each epoch |
| Writes to etcd before packets flow | 1 | 2 | 1 |
| Catching up and recovering | Both are what a backup does anyway | Roll back, then merge | Two more mechanisms |
| Memory while unprotected | The log, up to a bound | A bitmap, and a second table | A bitmap for each layer |
| A second failover first sends | The whole retained log | The changed slots | The last few slots |
| Soundness | Held in 325 million states of an abstract model | Two holes, sound once mended | Not modelled |

Retaining the log won because nothing is merged. Every complete table is the state at some point of one log, so ports, keys, blocks
and their events cannot disagree, whatever the network function. It also removed code: levelling, and `Holder::since`, are gone.
Its price is the second failover, below. Rules 7 and 12 to 15 in ARCHITECTURE.md are the result.

## Decisions that the design left open
- **The records that fill a new backup are not in the log.** They travel beside a batch's changes (`fill.rs`). The plan was to give them a
  kind of change and strip it out before retaining, which meant parsing every batch again. Apart, they also never go to a complete copy, and a
  backup can put them all first: a record is sent that way only if it has not changed in this epoch.
- **An owner carries nothing that it knew of its backups into the next epoch.** Each says where it stands, which takes one round trip. That
  left one case in place of three, and a readmitted backup needs it anyway.
- **Held packets outlive a change of backups.** They are dropped only once the new backups have all turned out to be filling. So a readmission loses no packet.
- **A kept copy takes over only if it could serve:** it hears one of the present holders, and none of those hears the owner. On its own
  suspicion alone, a node on the wrong side of a partition would depose a working owner, which could then not go on without its answer.
- **The bound is the size of the shard's table**, or 2 MB if that is more. Beyond that a new copy is cheaper than the log. All of that memory is counted,
  and a little is touched in advance: see the first wrong guess.
- **Members that have ended leave `past`**, and an entry lists at most 32, so that it fits a heartbeat.
- **Rejected: start afresh as soon as every present holder has ended**, without hearing from the kept copies. It is true that the shard is
  then lost. But two kept copies that are cut off may still be running an old epoch between them, and only their answers fence it.

## What the checks found
`keel-model` now crashes each node in every state, drops every message in flight, and requires the real stewards and engines to bring the
shard back with all that was released ([0006](0006-model-check.md)). One crash and two rewrites used to reach a fresh start, and no longer can.

| Found by | What | Mended by |
|---|---|---|
| The model, at the bound | A protected shard went on retaining for a kept copy that had caught up and stalled again, and so stayed at its bound | Letting it go when the log nears the bound |
| The simulator's [checker of loss](0036-a-checker-of-loss.md) | A new shard released packets while its first backup was filling, with no kept copy. One crash lost it | A backup that has the log from its first batch is complete |
| The same | Readmission left a shard with two holders of three | Filling a free place first |
| The simulator, seed 5300000050 at `3d9cfee` | A removal now carries its record, so a mass expiry filled the log and then reached the bound. Packets were dropped for two seconds | Expiry takes an eighth of the log's room |
| The simulator, 4 seeds in 100,000 | The same in a table that is short of room, where expiry had no such limit, and crowded out the new copy | Expiry takes a quarter there, and waits whenever the copy has fallen behind the log |
| The simulator, 2 in 100,000 | A recovering owner turned to a second source and then back. The first still went by what the owner's log had been, and never sent the right batches | The source starts again when an acknowledgement does not fit what it knew |
| The simulator, seed 7100908457 at `360ea54`, one in some 400,000 | The same, when the owner already had all that the first source had last sent. It then complained of no gap, and the shard stayed closed for good. No flow was lost | The source starts again whenever the owner is off its log (`a495100`) |
| The simulator, 2 in 100,000 | A node that had just started took over before it had worked out the placement, and so found no third holder | Nodes that the placement does not know yet come last, but count |
| The simulator, 1 in 100,000 | A machine that stalled before its worker's first round took old input for new. This was older than kept copies | Counting from when the worker was made |

## Wrong guesses
- **"The retained log need not be in touched memory."** The design said that it must. That step was left out, to save a third of a node's resident memory. Then `make number`
  failed at `3821af1`: its three failover runs had a p99 of 2.7 to 6.0 ms, against 0.4 before, and outages of 74 to 167 ms. A test program touched a huge page in 0.3 ms, which seemed
  to clear the page faults, so the hurried copy was blamed. A bound four times as large was written (`d31e149`, "Retain four times a shard's records, so that an ordinary failover does not
  hurry its copies"), but tables four times as large, which have that bound, still gave 4.7 ms. A profile then showed each worker clearing single huge pages for 5 to 6 ms, probably
  memory that the hypervisor had to supply first. Without huge pages p99 was 1.5 ms. Touching small pieces of the heap and freeing them gave 1.7 and 2.1 ms on a workload of one pause,
  against 7 to 10, and left eight faults on most nodes. The next try touched the allocator's whole chunks, at about 40 bytes for each copy of a flow. The log has since got [memory of its own](0037-a-new-copy-in-spare-time.md#the-retained-logs-memory).
- **"Fetching can be stateless."** A recovering owner first asked for a window at a time, and asked again after 5 ms. Just after a failure a round trip
  takes longer than that, so each window was sent several times. The source now feeds it with the code that feeds a backup. That was simpler, and by itself no quicker: see the next point.
- **"The fetch is what takes the time."** With a stall of 2.5 s and a crash as it ended, the outage was 0.6 to 1.3 s on 8-core virtual machines.
  The woken node was on probation, so the other two took a copy of every shard. Letting a failover call on it brought seven runs of eight to 0.16 to 0.38 s.
  The likely reason, not confirmed by a profile, is that the two had run out of touched tables.
- **"From half of the bound, copy unpaced."** That was the plan. At 625,000 packets/s a node, a shard's log gets there after about four seconds, which is just when the
  last copies of an ordinary failover are being made. On an EPYC that could barely carry the load, the later kills of a series then cost up to 5 s, against 0.8 s before
  kept copies (three alternating runs of each, at `eaf3181` and `f2f5b20`; both varied widely). The copy now speeds up only as much as it must to end at seven eighths of the bound.
- **"The 2,800 duplicate ports are a second bug."** They were the first one seen from outside. The examples that the bench printed were given out only after the lost shard had
  started afresh and rested, to new flows, while the hosts still believed in the lost ones. Nothing is left that says which ports those had. Staying closed
  for the longest timeout would take two hours, so the claim in guarantees.md was mended instead.

## Measured
On the Xeon at `3821af1`, with 4 nodes at scale 1 and pace 0.5. Each is a single run, whose [report](../reports) is kept. None had a breach.

| Workload | Result |
|---|---|
| `pause-then-kill.toml` | Passed. The kill stopped traffic for 40 ms |
| `short-stalls.toml` | Two copies again 0.19 to 0.20 s after each of four stalls, with about 150,000 records copied for each |
| `long-stall-then-kill.toml` | The kill stopped traffic for 402 ms, **which misses the 300 that was asked for**. It misses the limits on loss and p99 too |

**`make number` did not pass at first.** At `3821af1` its runs without faults passed, with 552,000 to 570,000 packets/s a core, and the others missed p99 because of page faults.
At `9e38ce8`, with the memory touched, the first run passed. Then the machine slowed: with no fault, the median latency rose from 0.23 to 0.35 ms, and the generator was later too.
The first failover run had an outage of 10 s, and the series was stopped. Run side by side on that machine straight afterwards, `f2f5b20` had an outage of 9.9 s, and `9e38ce8` of 2.3 and 7.4 s
(the last was void). Six runs of `9e38ce8` on virtual machines with only 8 vCPUs all missed p99, with outages from 47 ms to 38 s, and had no run of the old code beside them.
So whether touching the memory was enough was never known.

### With quicker copies
Both misses were mended by [0037](0037-a-new-copy-in-spare-time.md). At `d3ad803`, `make number` passes at pace 1, and all of these pass, in one run each with the conditions above:

| Workload | The kill stopped traffic for | Two copies again after |
|---|---|---|
| `pause-then-kill.toml` | 40 ms | 1.15 s |
| `stall-through-copy-then-kill.toml`, where the shards are recovered from kept copies | 107 ms | 1.5 s |
| `long-stall-then-kill.toml`, where the new copies are now complete before the kill | 124 ms | 1.3 s |
| `short-stalls.toml` | | 0.19 to 0.20 s, for each of four stalls |

Quicker copies had one cost. A new copy now got so far during a short stall that about a million records were sent for each, all for nothing. So a copy goes slowly for its first 200 ms, while the stalled node
may still return (`c724335`). That brought it to about 76,000 records, with two copies again after 0.18 to 0.20 s (`reports/short-stalls-3.json`).

A single kill costs what it did. In three alternating runs of ten kills each, on the EPYC at scale 0.01, the median outage was 36.1 ms at `f2f5b20` and 36.8 at `2f05889`.
The medians of single runs were 35.3 to 37.8 and 36.4 to 38.5. The longest were 51 and 65 ms.
