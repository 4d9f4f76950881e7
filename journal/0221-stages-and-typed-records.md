# 0221: The slow path in stages, one chooser of ports, and a type for each record

## Problem
One function of 85 lines interleaved waiting SYNs, former connections, NAT64 and quotas. Ports were chosen by two functions, and one static forward sent every new flow through the slower, with three searches of trees.
Mappings, forwards, the log and the counters of identifications kept their fields in a flow's `tally` and `bytes`. A new UDP flow took 1,130 instructions in the function.

## What was built
- **Stages:** admit, map, track, log (`middlebox/slow_path.rs`). What reads a payload will go between the second and the third. Nothing stands in for it.
- **One chooser** (`nat.rs`): the address, then the block, then the port. A deterministic layout will be another way to find the first two. A bit for each ending of an address spares other subscribers the searches for forwards.
- **Typed records** (`flow/typed.rs`): a struct for the 44 bytes before the keys, checked at compile time for its size and the place of its deadline. A flow's counts are now private to `flow`. No stored byte changed.
- **Two traits.** `NetworkFunction` has what the tutorial shows, and `BurstFunction` what only makes bursts fast. Four traits, one for each job, would have broken the tutorial's one `impl`, or declared each method twice.

## The first packet, step by step
Instructions in the function, for UDP, by callgrind.

| Step | Instructions |
|---|---|
| Before | 1,130 |
| Stages, one chooser, and no closure to build the record | 900 |
| A loop round the attempt, so that sleepers give way without a second copy | 850 |
| In place of the loop, a cold function that finishes a refused packet by itself; a narrower `Translation`; the draw as one pass | 675 |
| DS-Lite, which took the general path | from 2,490 to 1,280 |

## Wrong guesses
- **A copy of the headers for a cold function was to keep them in registers.** LLVM passes the original in place of a copy that is only read. They then lie in memory, and each test of the protocol is a jump through a table.
  Only a cold function that reads the packet again helped.
- **The loop for sleepers** made the compiler hoist 60 instructions out of it, and forget that there was no earlier flow.
- **Drawing a port by one multiplication lost a check.** The library's draw panics on an empty range, and that had been what stopped an owner whose memory pointed at a full block. The test that flips each bit of an occupancy found it. It is now an invariant.
- **`pdep` for the nth free port** would save 35 instructions, and cost about 50 ns on AMD before Zen 3. It was not built.
