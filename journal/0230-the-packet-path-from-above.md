# 0230: The packet path, rebuilt from above

## The problem
A packet took 418 ns on a Xeon, where a bare prototype that also logs, seals and backs up took 128. Nearly half of it was in receiving, steering, classifying, looking up and releasing.
The aim was 1.6 times the packets a core of `dbe260c5`. This design kept the engine's shape, and rebuilt each stage. A rival began from the prototype. The two converged, and the product has this skeleton with the rival's gate and dispatch.

## How it was measured
Three nodes on memif ran `harborline.toml --scale 0.25 --pace 4 --warmup 9 --threads 4 --pin --set node.round_us=200`, and `perf record -e cpu-clock` sampled the workers. The machine was a virtual EPYC (Zen 5) on which builds ran meanwhile.
**Stages that nothing had touched moved by up to a third between runs, and each figure is of one run.** So only large differences mean anything, and steps that were built together are told apart by their functions.

Two things misled us first.
- **The stage timer fell into step with the rounds.** Its signal delays the round that it strikes, so a fixed period locks on to rounds of a fixed length. One program gave totals of 74, 205, 227, 311 and 334 ns. It now samples at random moments.
- With six generator threads on twelve CPUs the lab's switch has no CPU, and sleeps. Waking it cost the nodes 65 ns a packet.

## Each step
Ns a packet with `direct`, before and after, in neighbouring runs. All other stages took 165 before, 147 to 166 in the first build, and 124 in the second, which also had a staged slow path.

| Stage | Before | First build | Second | What changed |
|---|---|---|---|---|
| Receive and unwrap | 35 | 25 | 20 | A memif ring remembers a buffer in 4 bytes, not 16, and refills in bulk. Then one vector comparison tells a router's header |
| Steer | 15 | 7.5 | 4.5 | The shard is worked out in fixed point. The table of 128 KB missed the cache for most packets |
| Classify and look up | 49 | 29 to 37 | 29 | No stall on the stack; a bit for each /16 of strangers; no branch on TCP or UDP; the card's word for short segments too. Then bursts of 256, with bare loops of prefetches |
| Dispatch and the fast path | 74 | 43 to 54 | 47 | A loop for each kind, and a gate that takes a frame in a few stores. The second also has the tracker's stated change ([0220](0220-the-slow-path-decides.md)) |
| Release and send | 40 | 26 to 29 | 32 | Frames are released many at a time, and a frame's ring is known before its route. Reclaiming is a copy of offsets |
| **These, with further prefetches** | **225** | **141 to 162** | **141** | |

| Switch, in the first build | Its stages, with and without | Kept |
|---|---|---|
| Loops by kind | 52 against 58 | Yes |
| Prefetching headers just before their release | 29 against 35 | Until frames were addressed while hot |
| Prefetching records from within the loop that classifies | 37 against 29 | No |
| Prefetching a frame's second line on arrival | No difference that shows | Yes. Without it, a SYN's options cost 8 ns for each packet |

With `ecmp` and small frames, copying hand-offs into the sending ring fell from 21 ns to 7 once 64 buffers were prefetched together.

### Parking gained little
With `broadband.toml` and `ecmp`, hand-off, parking and verdicts took 84 to 86 ns. They took 82 with verdicts obeyed in batches, and 77 after the next step, which is within the noise.
- Packets that the owner drops used to keep a queue's front for 20 ms, and so kept the queue out of the cache. They are now moved aside.
- At first all packets ahead of a verdict's were moved aside, since verdicts came in order. They no longer did, because the owner now sorts a burst by kind, and the search took 13 ns.
- What is left is about 700 instructions for a parked packet, over three visits, and a stall at the first touch of each shard's queue, which looks like a miss of the TLB.

One queue for a whole worker, a ticket of 8 bytes in place of 18, and verdicts with only the changed bytes were not built. The last two change the format.

## Wrong guesses
- **Prefetches were to hide behind the work of classifying.** This machine's guest walks two page tables for nearly every access, and such a prefetch holds up whatever follows it. Many in a bare loop are cheaper.
- **Writing the Ethernet header at release was to cost nothing in a tight loop.** That loop has 105 instructions for each frame. Bundles that are addressed while hot replaced it.
- Three changes for `ecmp` showed nothing, each on one node of one cluster: returning handed-off packets' buffers through the pool so that they stay in order, prefetching the next datagram's buffer while one is sealed, and the same while one is opened.
- Taking `map` out of `classify` did not end its stall. The hot answer and the cold one had to stop sharing a variable.

## Beside `dbe260c5`
`268d7023` has these steps, the tracker's stated change, a flow's life in bursts and the new control of overload, but not the bundles. On 32 quiet vCPUs of an EPYC, three nodes ran with `--scale 0.5 --threads 16 --pin --seconds 3`, after a warm-up of `udp_s / pace + 3` s.
The two took turns, each with its own lab, and each bisected for its knee in four runs. No run had a breach. A cell has the pace, what a core delivered, and the share of new flows that was refused.

| | `dbe260c5` | `268d7023` |
|---|---|---|
| `harborline.toml`, `direct`, M packets/s † | 2.83: 1.42, 0 · **2.96: 1.46, 0** · 3.09: 1.57, 3% · 3.68: 1.48, 58% | 4.4: 2.40, 14% · 4.62: 2.45, 27% · 5.08: 2.50, 32% · 6.15: 2.05, 54% |
| The same, `ecmp` † | **2.4: 1.22, 0** · 2.51: 1.24, 8% · 2.62: void · 3.11: 1.27, 58% | 3.37: 1.98, 3% · 3.54: 1.54, 45% · 3.92: 1.65, 51% · 4.8: 1.67, 57% |
| `new-flows.toml`, M flows/s | 1.93: 0.40, 0 · **2.02: 0.42, 0** · 2.12: 0.41, 14% · 2.33: 0.48, 2% | 2.54: 0.54, 20% · 2.68: void · 2.99: 0.45, 48% · 3.73: 0.39, 67% |
| `broadband.toml`, `ecmp`, Gbit/s | 2.02: 6.8, 0 · **2.2: 7.3, 0** · 2.3: 7.5, 13% · 2.4: 7.6, 20% | 2.53: 8.5, 20% · 2.67: 9.3, 20% · 2.97: 9.6, 28% · 3.67: 9.9, 45% |
| The same, `direct` | All void: 11.2 to 12.4 | All void: 13.1 to 13.8 |
| p50 at 0.75 M packets/s a worker, µs | **139** | **50** |

† The guest waited 123 s in all for its host during these runs of `dbe260c5`, against under 5 s in every other turn. **So they are void, and may flatter the new build.**

**Every pace that was tried for the new build lay past its knee, so none of its rates counts.** The ranges had been chosen in the hope of more. As an estimate, small packets gained about half, and new flows and real frames a fifth to a third.
With `direct` and real frames the generator was the limit, with six readers. Just past the knee, both builds refuse far more than they must, so that less is delivered.

## What is left
With `direct`, looking up is 20 ns, over a third of it waiting for memory, and a frame's arrival and its ring's counters wait 5 ns for other cores. With `ecmp`, the cipher takes 36 ns where `direct` takes 17, and opening a datagram mostly waits for lines that another core wrote.
To join steering and classifying in one loop would save about 30 instructions of 750. It was not built.
