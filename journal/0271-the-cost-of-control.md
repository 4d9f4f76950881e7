# 0271: What control and etcd cost

## Problem
On a node with one worker, etcd took 8.5% of the CPU time, the control thread 3.1%, and all that is not the worker 14%. The aim was half of that, with no slower takeover.

## Where it went
Nearly all of it is waking up. An idle member of etcd was switched in 3,500 times a second, for 200 ticks. With its heartbeat at 14 ms, one part after another was taken away (a follower, on a crowded machine):

| | CPU | Switches a second |
|---|---|---|
| As it was | 8.1% | 1,882 |
| Without the nodes' checks | 5.9% | 1,397 |
| And without the attendants' | 4.2% | 1,117 |
| And with a timer slack of 0.2 ms; 1 ms; 3 ms | 2.5%; 2.5%; 2.3% | 794; 561; 416 |

- **Go's monitor thread** sleeps for 20 µs at a time whenever etcd has just run: 1,752 of 5,133 system calls. Timer slack, which a process inherits, stretches those sleeps.
- **The attendants** knocked at each other's port 20 times a second to notice a cut, and each knock made a whole report, with a request to etcd.
- **The control thread** has a flat profile. It woke 850 times a second, a third of them to send BFD.

## What was done
| | |
|---|---|
| `etcd.heartbeat_ms` is 10, and was 5 | That alone would add 25 to 50 ms to a takeover that needs an election. So **a node that finds the leader's server failed calls the election**, with the message by which a leader hands over. The takeover then does not depend on etcd's timeout: a lab test has one of a second |
| A timer slack of a tenth of the heartbeat | A write took as long as before |
| Attendants rest for 200 ms after a try that reached all, and a node checks its own member every 200 ms | A cut must now last up to 0.75 s, and not 0.5, to be relayed when it is mended |
| BFD sessions send together, where the jitter's range allows | 80 to 130 fewer wake-ups a second |

## Measured
Two idle labs, one of each build, ran at the same time on the same four crowded CPUs, so only the ratios count. Both are of the `quick` profile, and the figures are the kernel's for each thread over 5 s.

| Share of a CPU | 4 nodes on memif, before | After | 12 nodes on VXLAN, before | After |
|---|---|---|---|---|
| A member of etcd | 10.5% | 4.7% | 11.4% | 6.3% |
| Its attendant | 3.3% | 1.1% | 1.3% | 0.3% |
| The control thread | 8.8% | 8.5% | 11.7% | 10.7% |
| The worker | 2.5% | 2.5% | 4.1% | 3.0% |
| What a node sends, from 20 s after the start ([0273](0273-a-congested-network.md)) | | | 37 Mbit/s | 13 Mbit/s |

**The aim was missed.** etcd with its attendant costs 42% of what it did, but the control thread is nearly as it was, so all that is not the worker comes to 68%. Nothing was measured under load.
What is left is the control thread's wake-ups, and with many peers the kernel's work for each heartbeat.

## Not chosen
| | |
|---|---|
| A heartbeat of 14 ms | A member that has gone deaf would take writes for longer than the 100 ms that a side of a partition waits |
| Reading heartbeats only when awake anyway, in a small cluster too | It saves a third of the wake-ups. But rings do not date what comes, so a failure would be noticed up to 8 ms later |
| Beating on multiples of the clock | It would join the wake-ups of nodes that share a machine, and so flatter the lab alone |

## A wrong guess
That etcd's cost was its heartbeat. From 5 ms to 14 it fell by under a third.
