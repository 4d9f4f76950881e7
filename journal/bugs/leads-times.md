# Leads: slow takeovers, reordering and refusal

An independent check ran these with the node of `78f0c9d`: four nodes on one busy machine, with the traffic of `harborline.toml`. **Each line is one run.** No run had a breach.
Most are void by the bench's rule, since the generator was over 1 ms late at the 99th percentile. Unless it says otherwise, that was under 5 ms.

Two figures must be told apart. The *longest loss* is for how long a flow's packets were lost. The bench's *outage* also counts those that were over 10 ms late.

## A kill in overload: too few CPUs
The lead's 0.9 to 10 s are outages, as in [0037](../0037-a-new-copy-in-spare-time.md), and came before an overloaded worker [refused new flows](../0045-refusing-new-flows.md). Here the workers were confined, and the generator had CPUs of its own.

| Scale | CPUs for the four workers | Kill | New flows refused | Longest loss, ms | Outage at the kill, ms | Two copies, s |
|---|---|---|---|---|---|---|
| 0.3 | One each | Yes | 0 | 38 | 38 | 0.6 |
| 1 | One each | Yes | 25% | 128 | 375 | 4.2 |
| 0.4 | Five, shared with the rest | Yes | 0 | 49 | 100 | 1.0 |
| 0.4 | Two | No | 37% | 126 | | |
| 0.4 | Two | Yes | 2% | 68 | 1,962 | 2.1 |
| 0.4 | One | No | 86% | 73 | | |
| 0.4 | One | Yes | 85% | 143 | 791 | 1.2 |
| 0.4 | One | Yes, and a restart | 71% | 85, and 250 at the restart | 651 | 1.4 |

Other work shared those CPUs, so what they gave differed between runs. No kill lost a flow's packets for over 150 ms, which is about what overload does with no kill. The seconds are the queues of workers that are short of CPU.

Nine more runs overloaded the generator too, which was then 0.1 to 8 s behind. They show losses of up to 14 s, with a kill and without, and say nothing of the node.

## A kill with the retained log at its bound: mended earlier
[0043](../0043-a-long-and-lossy-path.md) found the cause, a window that was too small for the round trip. None of the kept reports from six and 48 machines has a `drop_retained_log_full`.

It did not come back here, not even when each node's link to the others was held to a rate, with `direct` steering at scale 0.3. After the kill, a node's log and probes need about 120 Mbit/s.

| Link, Mbit/s | Its queue | Median latency during the copy, ms | Longest loss, ms | Two copies, s | At the bound |
|---|---|---|---|---|---|
| 400 | 4 MB | | 34 | 1.3 | Never |
| 160 | 4 MB | 45 to 76 | 27 | 3.5 | Never |
| 130 | 512 KB | 49 to 96 | 928 | 5.5 | Never |
| 115 | 4 MB | Up to 631 | 6,784 | 30 | Never |

**A link with no room does make a takeover late**, by another way: [state-copy-fills-thin-link](state-copy-fills-thin-link.md). That is mostly mended.

## A kill on lossy paths
With 2% of the workers' datagrams lost on every path, a kill lost packets for 37 ms, against 38 with no loss. [The simulator](leads-lossy-paths.md) has the longer paths.

## Reordered packets without parking
The bench was made to print every packet that was overtaken, even those that it excuses, and when routes and owners changed.

| Runs | Overtaken | In flight during a change | Counted by the bench |
|---|---|---|---|
| Five with no fault: in overload, in surges, and with the generator a second behind | 0 | | 0 |
| Six with a kill | 0 | | 0 |
| A kill and a restart, in overload | 300 | All | 0 |
| A kill on the link of 115 Mbit/s | 26,230 | All | 0 |
| A kill and a restart, with the generator 2.6 s behind | 28 | All | 28 |

So no packet was overtaken but while routes or owners changed, which [the guarantee](../../docs/reference/guarantees.md#4-order) leaves out. The bench excuses a packet only if it was *due* near a change. One that was due earlier, and waited in the generator or in a queue
until the change, is counted. That fits the two old runs in overload, and two here that were not traced: they counted 38 and 62, each with a failover and the generator seconds behind. The other three old runs had lossy paths or false failovers, and relayed messages: a new detour is a change of route that the bench does not see. That was not reproduced, since a run with a detour counted none.
The judge was left as it is, because it errs on the strict side.

## Refusing after a surge
[It was mended](daemon-refusing-outlasts-surge.md), but had not been run on a lab since. New flows came at eight times the rate for 6 s, to workers that shared three CPUs with other work.

| Refused before the surge | In it | It ended after | In the 10 s that followed |
|---|---|---|---|
| 0 | 76% | 3 s | Twice, for under a second |
| 84%, for want of CPU | 95% | 6 s | After 5 s of none, up to 12% of a second's flows |

The flows that a surge lets in go on sending, so in both the load was still far above the usual when refusing ended.
