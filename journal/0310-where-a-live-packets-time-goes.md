# 0310: Where a live packet's time goes

## Method
Three nodes on memif with one worker each, on 12 vCPUs of an EPYC (Zen 5) whose caches, memory and sibling threads were shared with compilers:
`keel-lab bench WORKLOAD --scale 0.25 --threads 4 --pin --no-io-threads --set node.round_us=200`, at pace 5 for `harborline.toml` and 4 for `broadband.toml` (with three threads and two readers), with the stage timer.
**Each column is one run, and the same build's total moved between 230 and 345 ns from minute to minute.** So the columns show shares, and instructions decide between two ways to write something.

The limit is an estimate from what the stage must do: 0.1 ns for an instruction, which is what its tightest loops achieve here; 4 ns for a prefetched miss, with its walk of two page tables; and 0.1 ns for a byte through the cipher, each way.

## Before, at `99f03f1a`
Ns for each delivered packet, on all the nodes that it met.

| Stage | Harborline `direct` | `ecmp` | Broadband `ecmp` | Limit | What the limit is |
|---|---:|---:|---:|---:|---|
| Receive and unwrap | 24 | 29 | 25 | 11 | One miss, 70 instructions |
| Steer and classify | 15 | 23 | 19 | 11, or 13 | 110 instructions, and steering again after a hand-off |
| Hand off, or park | | 6 | 23 | 4, or 10 | Two thirds of 60, or of 150 |
| Obey verdicts | | | 21 | 8 | Two thirds of 80, and of a miss |
| Look up and dispatch | 30 | 29 | 30 | 15 | Two misses, 70 instructions |
| The fast path, handshakes and closes | 43 | 37 | 39 | 25 | 250 instructions |
| Release and send | 25 | 23 | 31 | 8 | 80 instructions |
| Batches, and rings between nodes | 16 | 15 | 21 | 6 | |
| The cipher | 15 | 18 | 32 | 6, 12, 21 | 20, 52 and 96 bytes, and two calls for each peer |
| The backup | 37 | 30 | 29 | 15 | One miss and 60 instructions, and a flow's life |
| Opening and expiry | 27 | 22 | 22 | 12 | |
| The round | 10 | 8 | 12 | 3 | |
| **All** | **242** | **240** | **304** | **112, 124, 147** | |

`make count` on memif, for one TCP packet:

| Instructions | Entry | Owner | Backup | Largest parts |
|---|---:|---:|---:|---|
| `direct` | | 1,217 | 216 | The fast path 377, classifying 135, looking up 100, unwrapping 96, the ring and the pool 152, addressing 105, steering 54 |
| More if handed off whole | 591 | 95 | | |
| More if parked | 1,447 | 142 | | Parking 419, verdicts 269, addressing 91, sending verdicts 141; the cipher's older form 580 |

No stage waits for much but its own misses, so time follows instructions: 100 of them are about 3% of a real frame's cost with `ecmp`.

## Two things that mislead
- **A knee measured with the lab's switch asleep.** With seven generator threads on twelve CPUs, waking it cost the nodes 38 to 60 ns a packet.
- **`make count` has six shards and one peer.** The lab gives three nodes 18 shards, and 48 nodes 288. What gathers packets by shard looks far better in the count than it is: see [0311](0311-parking-a-burst-at-a-time.md). `keel-count --nodes` now counts whole clusters.

## After [0311](0311-parking-a-burst-at-a-time.md) and [0312](0312-frames-in-tighter-loops.md)
`broadband.toml` with `ecmp` and rounds of 150 µs, by `perf`, in three runs by turns. The stage timer was not run again. Looking up did not change, and so shows how alike the runs were.

| Ns a packet | After | Before | After | Limit |
|---|---:|---:|---:|---:|
| Parking | 15 | 32 | 14 | 10 |
| Obeying verdicts | 16 | 30 | 16 | 8 |
| Releasing, and sending verdicts | 9 | 9 | 10 | |
| The cipher | 37 | 47 | 35 | 21 |
| Looking up | 15 | 15 | 15 | 8 |
| **All** | **328** | **387** | **312** | **147** |

What is left is flat: the cipher is a ninth, and no other function has a twentieth. The fast path's 377 instructions are as they were. [0313](0313-the-path-beside-the-last-release.md) has the rates.
