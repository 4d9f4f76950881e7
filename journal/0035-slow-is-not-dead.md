# 0035: Slow is not dead

## Problem
At `27eb644`, one run under a flood, with real frames and two workers on cores of their own, had seven failovers with no fault. Each failover adds
copies to nodes that are just as busy. Nothing else was recorded of that run.

## Finding the cause
Everything here was measured on 6 CPUs, which the generator, the nodes and a compiler shared.

**Overload by itself caused none.** Eight runs of 10 or 15 s lost 38 to 77% of their packets, with real frames and small ones, with and without a flood, with
one worker and two, and with and without segmentation offload. Three more used the build of `27eb644`. None had a failover. The longest round took 149 ms, of which 35 were CPU
time. **So the seven are unexplained.** One candidate is gone: after a stall, that build discarded its queued input within a single round, which a flood could prolong.

**Overload with too little CPU did.** That is what interrupts, a neighbour or a hypervisor do to a worker. Eight workers were put on two CPUs, each with six busy loops
in sessions of their own, so that a worker had about a fifteenth of a CPU:

```sh
keel-lab bench workloads/overload.toml --nodes 4 --scale 0.1 --pace 3 --workers 2 --threads 3 --warmup 3 --seconds 90 --set 'node.cpus=[22,23]'
```

The nodes logged each long round with the thread's CPU time, and another program sampled each pulse thread's state every 4 ms. There were three mechanisms.

1. **A long round was taken for a hung worker.** The node fell silent when no round had *begun* for 250 ms. Rounds of 16 to 20 ms of CPU time took up to 350 ms.
2. **The pulse thread waited for a worker.** It has real-time priority, yet it slept for 25 to 68 ms on a futex, at 0x30 into a 64 MiB block or inside the C library:
   the places of the locks of `malloc`'s arenas. It frees what workers allocate, such as their counts of paths, which takes the lock of the worker's arena.
   A worker that loses its CPU while it holds that lock stops the heartbeats. This needs no long round, only one unlucky preemption.
3. **A late worker looked like a lossy path.** What a round has not sent within `cluster.hold_ms` is dropped (rule 10). Those datagrams had been numbered, so the peers
   graded the path as losing 10 to 24%. This was seen to cause warnings, but no failover by itself.

Heartbeats lost in full sockets were a wrong guess: they have a socket of their own, and it dropped none.

## What was done
| Option | |
|---|---|
| A longer limit than 250 ms | No. A hung worker must be replaced in 300 ms |
| Judge by the thread's CPU time | Not built. A worker in an endless loop uses CPU time too |
| **Show progress after each read** | Chosen. A round has a fixed number of reads at most, so a loop shows none |
| **Send in the middle of a round that has lasted an eighth of the hold** | Chosen. Otherwise a slow worker would keep its shards and send nothing, not even acknowledgements |
| **Check the deadline before a datagram is numbered** | Chosen |
| Have the pulse thread never free another thread's memory, nor they its | Not built. Any later `Box` or `Vec` in a message would bring the wait back unnoticed |
| **mimalloc**, which frees another thread's memory without a lock | Chosen |

The workers' news now also reaches the pulse thread through queues with one sender each. The standard channel's receiver spins until a sender that was preempted
has finished. That wait was found by reading, and was not seen.

The rule is `keel-worker/src/watchdog.rs`, which the node and the simulator both run. A round of 150 ms or more makes a warning in `keel status`.

| 90 s of the run above | Failovers | The pulse thread waited over 20 ms |
|---|---|---|
| Before | 4 (and 5 in an earlier run of 65 s) | 3 times |
| All but mimalloc | 3 | 3 times |
| All, but with the read of the peers' socket as one step | 0, 0 and 1 | never |
| All | 0, 0 and 0 | never |

On an idle lab of 4 nodes, a worker that was stopped with `ptrace` had all its node's shards rewritten in 269 to 289 ms, in eight tries. `make count` fell from 2,893 to 2,879.
`slow_worker` has the tests, in the lab and in the simulator. `workloads/overload.toml` is the ten minutes at three times the load.
Three such runs at `3821af1`, on separate virtual machines with four workers on one CPU, lost 72 to 77% of their packets and had **no failover** and no breach ([reports](../reports)).
One more at `6435913`, with [adaptive timers](0042-adaptive-timers.md) and on a machine that other work overloaded threefold, had one failover. Three on separate machines, once [new flows were refused](0045-refusing-new-flows.md), had none.

## What is left
- **A worker with too little CPU to finish one step in 250 ms still counts as hung.** The longest step, a read of the peers' socket, took up to 20 ms of CPU time before it
  was split in two. At a fifteenth of a CPU a node still fell silent for a moment now and then.
  The table's three zeros were luck: on separate virtual machines, 21 of 39 such runs had one to five failovers. None had a breach.
- **The pulse thread still shares channels with the main thread**, for etcd's news and the operator's questions. They are used far less often.
- **No test holds the choice of allocator.** The wait needs a preemption within a few instructions.

## The 678 flows that were not lost
One of the starved runs reported 678 lost flows, by unanswered probes, with no failover and no change of the map. Two of the generator's threads shared the starved CPUs.
Each thread reads what some of the nodes emit, for all the threads. So while one stalls, the others' probes go unanswered, and the judge excused only the last second of that.

A thread now records its own stalls. Tries that fall in one cannot convict a flow, which is left unjudged, and the run fails all the same. With that in place:

| | Lost | Unjudged |
|---|---|---|
| One thread stopped for 14 s on a light load, old judge, two runs | 24,696 and 24,762 | 7,419 and 7,147 |
| The same, new judge | 0 and 0 | 33,114 and 32,149 |
| The starved run, 39 times, new judge | 0 in all | In 26 runs, 1 to 1,301 flows, the first of them because a thread had stalled. In two, 60 and 68, because of drops |

The first run's record is gone, so this is the same recipe giving the same symptom, and not a replay. Some further runs never finished their sweep, and were ended after 300 s.
