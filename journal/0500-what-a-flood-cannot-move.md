# 0500: Telling a slow worker from a flooded one

## Problem
[0272](0272-standing-aside.md) chose packets a second, beside what the peers do in a second of work. It reasoned that a flooded worker gets through more than that. It does not: its peers only hand the flood off, which is far cheaper than to process, log and send it.
With three nodes and 700,000 packets a second in one shard, each owner in turn was evicted within two seconds.

## Options
| Measure | |
|---|---|
| Count what is shed as handled | No. What a full socket or ring drops is in no counter, so a large enough flood still wins |
| What it is offered, beside what its peers are | No, for the same reason |
| A fixed piece of work, timed on every node | It would also see a throttled clock. It needs a field in the heartbeat, and a calibration for unlike servers. Not built |
| CPU time, against the length of the stretch | No. A worker under bursts sleeps between them by choice |
| CPU time, against the time in which it had work | Chosen, at two thirds. That time is the longest of its rounds, of its input's waiting, and of its rings' overflowing |

None of the others was built, so they have no numbers.

The comparison with the peers stays as a second condition. On a host that is crowded for all nodes alike, the flooded one is the first to lack a CPU, and its peers would do no better.

## A wrong guess
The first threshold was a half, to leave room for the kernel's own work on a flood. But one busy process on the worker's CPU leaves it just half, and [such a node stayed](bugs/edge-node-that-shares-its-cpu-never-stands-aside.md).

## Measured
The same flood for 25 s: no failover, and no node without shards.

## What it gives up
A worker that has its CPU, but whose clock is throttled or whose memory is slow, is taken for flooded. Swapping still shows, since a worker that waits for a page has no CPU.
