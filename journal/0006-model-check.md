# 0006: A model check of the real engine and steward

Most of this entry describes the check before [kept copies](0032-kept-copies.md), which did away with levelling. [The last section](#with-kept-copies) says what has changed.

## Problem
Rule 5 at first let an owner hand over only once its log had drained. With etcd down, that stalls the shard. Now the
owner stops for a bounded time and serves again, the swap may land at any time, drained or not, and the heir levels its
log with the old owner before it serves. A safety rule may change only with a model check of its replacement.

## Decisions
- **No second description of the protocol.** `keel-model` gives stateright the real `Engine` and `Steward`, for one shard.
  It never decodes a message. `Engine::hash_state` says when two engines are in the same state.
- **A node's steps are remembered.** An engine cannot be cloned, so a step replays its inputs, but only once for each
  state and input. One thread visits about 200,000 states a second.
- **Every opinion at once.** After each step the steward is asked under every health of every peer, with and without news
  of each restart. Any of its answers may land at any later time, if the compare allows.
- **Free:** delays, pauses, wrong suspicions, lost or late proposals, skipped entries, overdue stops, the copy's pace.
  **Counted:** packets (which write or only read), rewrites, restarts, retransmission timeouts, and mishaps (a message is
  lost, is repeated, or overtakes on its link).
- **A flow remembers which packets it saw**, not how many. Two owners that disagree could both count to two.

## What must hold
1. A released packet's state has been on two nodes.
2. Released states lie on one line of descent, never repeat, and never go back within an epoch. A packet sees all that
   had left before it came.
3. The map's owner never serves behind a packet that has left, nor without a flow that only the background copy carries.
4. A shard starts afresh only if no holder has a complete copy.
5. Complete copies of one epoch are equal at equal places in the log, and none forgets a batch that another lacks.
6. No engine panics.

## Bounds and results
No violation. Three nodes, unless it says four. The shard belongs on node 0, and the first holder is the owner. Each
search must also reach the situations that it is there for: takeover, handover, a swap that lands while the old owner
serves again ahead of its heir, levelling in each direction, a refilled backup, a start afresh.

| Holders | Packets | Rewrites | Restarts | Mishaps | Timeouts | States |
|---|---|---|---|---|---|---|
| 0, 1 | 3 | 0 | 0 | 2 | 2 | 228,570 |
| 0, 1 | 2 | 1 | 0 | 0 | 1 | 806,619 |
| 0, 1 | 1 | 1 | 0 | 1 | 1 | 467,793 |
| 0, 1 | 1 | 2 | 1 | 0 | 0 | 4,497,893 |
| 0, 1 | 0 | 3 | 0 | 0 | 0 | 812,775 |
| 1, 0 | 2 | 1 | 0 | 0 | 1 | 1,750,651 |
| 1, 0 | 1 | 1 | 0 | 1 | 1 | 852,123 |
| 1, 0 | 1 | 2 | 0 | 0 | 0 | 1,383,233 |
| 1, 2 | 1 | 1 | 0 | 0 | 0 | 130,075 |
| 0, 1, 2 | 2 | 1 | 0 | 1 | 1 | 1,172,869 |
| 0, 1, 2 | 1 | 2 | 0 | 0 | 0 | 760,621 |
| 1, 0, 2 | 1 | 1 | 0 | 1 | 1 | 373,522 |
| 0, 1, 2 of four | 1 | 1 | 0 | 0 | 0 | 687,310 |

These 13.9 million states take 40 s on two cores, in `make test`. The next 40 million are searched only by
`cargo test --release -p keel-model -- --ignored --nocapture`. All the counts are from `265d4aa`, and the times from the first run.

| Holders | Packets | Rewrites | Restarts | Mishaps | Timeouts | States | One core |
|---|---|---|---|---|---|---|---|
| 0, 1 | 2 | 1 | 0 | 1 | 1 | 9,500,781 | 60 s |
| 1, 0 | 2 | 1 | 0 | 1 | 1 | 22,016,761 | 161 s |
| 1, 0 | 3 | 1 | 0 | 0 | 0 | 3,595,937 | 19 s |
| 1, 0 | 1 | 2 | 1 | 0 | 0 | 5,096,487 | 36 s |

## It can fail
The first two are tests. The rest were tried once, in a copy of the code, within bounds no larger than the first table's.

| Broken | Caught by |
|---|---|
| A backup acknowledges without applying | 1 |
| The store swaps without comparing | 5 |
| A copy ends before its first batch is committed (the simulator's find) | 5, in 8 steps |
| An heir serves without levelling, which the new rule 5 rests on | 5 |
| No fence between epochs | 5, but only with three copies and two rewrites, or with three rewrites |
| Held packets survive the loss of the last complete backup | 1 |
| A suspicion is enough to start afresh | 4 |

## Wrong guesses
- **"Afresh only when no complete copy exists" was false.** An owner crashes while the last batch of a copy is on its way.
  The backup learns of the restart and says that it is stranded; then the batch arrives; then another node's rewrite
  lands before the backup's takeover. Rule 11 allows it, and at first the property was weakened to fit. Then the
  simulator met the same race, so the system was changed instead: a backup now throws its partial copy away before it
  says that it is stranded, and the property is back at full strength.
- **Catching logs that cannot be levelled needs no takeover.** The invariant in property 5 breaks as soon as the
  copy ends, a rewrite earlier than the stall would show.
- **One search cannot have everything.** Each further packet, rewrite or mishap multiplies the states by 5 to 100. Four
  nodes with a restart and a timeout did not finish in 200 s.

## Not covered
Anything beyond the bounds, such as a lost message together with two rewrites, or two restarts. Liveness. Several shards
or workers. Expiry, stale packets, the rest after a loss, full queues and windows, several inputs in one round, and a
copy whose records take more than one batch. Packets enter only at a node that believes it is the owner. The detector,
`Control`, nodes declared gone, an etcd that goes backwards, and the NAT itself. States are told apart by 64-bit hashes.

## With kept copies
Logs that cannot be levelled are no longer a failure to look for. In their place, a node is crashed in each state, every message in flight is dropped, and the
real stewards and engines must bring the shard back with all that was released. The searches must also reach a fetch, an undo, a recovery, a readmission
and a discarded copy. The small ones are in `make test`. `make model` runs these seven, which took 149 s together on 8 cores at `3821af1`, with no violation:

| Holders | Packets | Rewrites | Restarts | Mishaps | Timeouts | States |
|---|---|---|---|---|---|---|
| 0, 1 | 2 | 1 | 0 | 1 | 1 | 891,632 |
| 1, 0 | 2 | 1 | 0 | 1 | 1 | 2,639,423 |
| 1, 0 | 3 | 1 | 0 | 0 | 0 | 8,342,351 |
| 1, 0 | 1 | 2 | 1 | 0 | 0 | 7,148,532 |
| 0, 1 | 1 | 2 | 2 | 0 | 0 | 9,652,645 |
| 0, 1, 2 | 2 | 1 | 0 | 1 | 1 | 13,189,218 |
| 0, 1 of four | 0 | 2 | 0 | 0 | 0 | 938,777 |

## What is not searched to the end
`eaf3181` cut four searches that kept copies had made too large. In the first two rows above, a replaced node does not wake, except in the recovery that is tried from each state. The last row lost its packet, and a search of three rewrites was deleted.
All four are back in `make model` as they were, as `cut_short`. None finishes, so each stops after a set number of steps. The search goes by breadth: it has then seen every state that is nearer to the start than the depth below, and **nothing deeper**.

| Holders | Packets | Rewrites | Mishaps | Timeouts | States | Depth | Not reached, though it once had to be |
|---|---|---|---|---|---|---|---|
| 0, 1 | 2 | 1 | 1 | 1 | 21,789,444 | 20 | |
| 1, 0 | 2 | 1 | 1 | 1 | 20,730,215 | 20 | |
| 0, 1 of four | 1 | 2 | 0 | 0 | 920,753 | 17 | |
| 0, 1 | 1 | 3 | 0 | 0 | 871,254 | 16 | A discarded copy |

None found a violation. The first two take five minutes and 7 GB each. Long runs of rewrites are left to [the storm](weak-checks.md#dense-faults), which samples and proves nothing.
