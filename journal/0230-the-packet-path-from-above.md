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

## The final figures
`c1a1a9ad` has the bundles too, and a later control of overload. It took turns with `dbe260c5` three times, as above but with `--scale 0.333 --no-io-threads`, so these paces are 1.5 times those. Each turn had two runs of each workload, and each pace followed from the last run's result.
A cell has the pace, what a core delivered and the share refused, in the order of the runs. A star marks a loss of 0.1% or more. The best run that counts is bold. No run had a breach.

**The first turn of `dbe260c5` is void, and is in brackets:** the guest waited 555 s for its host, against under 10 s in every other turn. So `dbe260c5` had four sound runs of each workload against six, from paces that were too low.

| | `dbe260c5` | `c1a1a9ad` | Ratio | Aim |
|---|---|---|---|---|
| `harborline.toml`, `direct`, M packets/s | (4.5: 1.03, 41%* · 4.02: 1.18, 10%*) · 3.59: 1.22, 0 · 3.8: 1.29, 0 · 4.02: 1.40, 0 · **4.25: 1.46, 0** | **6.3: 2.33, 0.4%** · 7.06: 2.52, 9% · 6.67: 2.48, 2% · 6.3: 2.31, 6% · 5.95: 2.19, 3% · 5.62: 2.08, 0 | **At most** 1.60 | 1.6 |
| The same, `ecmp` | (3.6: 0.56, 77%* · 3.21: 1.10, 0) · 3.4: 1.16, 0 · 3.6: 1.23, 0 · 3.81: 1.10, 33%* · **3.7: 1.27, 0** | 5: 1.86, 0.98% · 5.6: 2.08, 3% · 5.29: 2.00, 0.5% · **5.44: 2.07, 0** · 5.6: 2.12, 2%* · 5.46: 2.02, 6%* | 1.63 | 1.6 |
| `new-flows.toml`, M flows/s | (3.2: 0.30, 53% · 2.86: 0.34, 15%) · 2.55: 0.35, 0 · 2.7: 0.38, 0 · **2.86: 0.39, 0** · 3.03: 0.42, 2% | 3.8: 0.52, 22% · 3.39: 0.52, 11% · **3.03: 0.47, 0.7%** · 3.21: 0.50, 3% · 3.12: 0.49, 4% · 3.03: 0.47, 3% | 1.22 | 1.6 |
| `broadband.toml`, `ecmp`, Gbit/s | (3.3: 5.1, 51%* · 2.95: 6.6, 0) · 3.12: 6.8, 0 · 3.3: 7.5, 0 · **3.49: 7.9, 0** · 3.69: 8.2, 1.4% | 3.7: 9.1, 0 · 4.14: 9.1, 25% · 3.91: 9.5, 0 · 4.02: 9.8, 0.1% · **4.14: 10.2, 0** · 4.26: 10.4, 2% | 1.29 | 1.7 |
| `harborline.toml` on VXLAN, M packets/s | (2.6: 0.69, 43%* · 2.32: 0.69, 36%*) · 2.07: 0.71, 0 · 2.19: 0.74, 0 · **2.32: 0.80, 0.5%** · 2.46: 0.81, 24% | 2.8: 1.05, 0.5% · 3.14: 1.07, 21% · 2.97: 1.09, 0 · **3.06: 1.16, 0.5%** · 3.15: 1.11, 15%* · 3.07: 0.96, 31% | 1.45 | 1 |
| p50 at 0.75 M packets/s a worker, µs | **140** | **53** | 0.38 | 0.45 |

- With `direct`, no sound run of `dbe260c5` failed, so its knee may be higher. The new build failed at its best pace once, and at a lower one. **So 1.6 is not shown there**, and the runs support about 1.45 to 1.6.
- A factor of 1.1 in each rate is the control threads and etcd: three nodes took 3.3 cores, and had taken 3.6 to 3.7.
- So a worker opens only 6% more flows than it did, though their own stages became cheaper. Why was not found. The new build refuses a few percent over a wide range of paces, which points at the control of overload, or at stalls, and not at the cost of a flow.
- On VXLAN `make count` rose by 9% at `f9514684`, as stalls and mispredictions were traded for instructions. In three alternating runs there, the workers' time outside the kernel was 0.83 to 0.87 of their time in it, against 1.00 to 1.07.
- IPv6, NAT64 and DPDK were run once each, on a crowded machine, and all three runs were void.

## What is left
With `direct`, looking up is 20 ns, over a third of it waiting for memory, and a frame's arrival and its ring's counters wait 5 ns for other cores. With `ecmp`, the cipher takes 36 ns where `direct` takes 17, and opening a datagram mostly waits for lines that another core wrote.
To join steering and classifying in one loop would save about 30 instructions of 750. It was not built.
