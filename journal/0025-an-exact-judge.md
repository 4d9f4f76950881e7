# 0025: An exact judge

## Problem
The bench found lost flows only by probing them after the load: three unanswered tries, and a flow was lost. In overload that erred both ways.

- **It accused flows that were there**, because overload drops probes too. Every overloaded run of the baseline reported 209,000 to 653,000 lost flows. Of 43
  later runs at pace 1.8, one reported 4,562 and one 109,682, of which the cluster still listed 103,710. An independent check had it call 2.8 million of 37 million flows lost.
- **It missed flows that were gone.** Our first remedy was to slow the sweep after a run with losses. But then flows expire before their turn, and three tries take two
  seconds in any case. The same check saw it report 23 to 45% of real losses. Closed connections were never looked at, and a listed flow's port was never compared.
- **The generator had one thread for each 1.4 million packets a second**, whatever the packets were. Four of five workloads that it had not met were void.

## Options for the verdict
| | For | Against |
|---|---|---|
| 1. Slow the sweep further, or adapt its rate | Needs nothing from the subject | It is what made the judge miss losses. Feedback takes a second, and flows live for three |
| 2. Only a listing | Exact, and dropped packets do not matter | A record can be listed and still pass no packet |
| 3. Excuse probes by the subject's own counters of drops | Simple | They can lie as a listing can, and the peer has none |
| 4. **A listing, and probes that count only while no others are dropped** | Either can convict | Two witnesses to reconcile |

Only 1 (earlier) and 4 were built. [docs/dev/bench.md](../docs/dev/bench.md#how-lost-flows-are-found) describes it. These choices within it were not obvious:

- **The probes run beside the first listing, not after it.** After it, they would have begun later than they used to, and a lying listing would have hidden more. The price is
  that this listing's counters may or may not include the probes. So the second listing, which the old judge took too, is kept for the exact comparison.
- **Each shard has its own time.** One time for the whole listing would excuse every flow that expires while other shards are read.
- **Drops are shown from outside**: by a flow that answers a later try, by a packet that comes out over a second late, and by losing a further probe of a flow that has
  already answered. The last is for the end of the sweep, when a few unlucky flows are being tried with no others beside them.
- **Whatever failed the old judge still does not pass.** A flow that answers only its fourth try is not lost, and is not called so. But the run misses `probe_tries`, and the lab's tests refuse that. So do `make bench` and `make outages`: at first the run exited with 3, which they accept, and it now has a status of its own.
  A flow that never answers, while other probes are being dropped, is unjudged, which fails the run as a breach does.
- **A slow listing is no way out.** A flow that expires while its shard is overdue is unjudged.

The nodes needed no change. Asked all at once, four of them list 7.5 million flows in 0.7 s, while they answer the probes. After `surge.toml` they listed 12 million in 3.6 s.

## Planted losses
In memory (`keel-load/tests/load/survival.rs`), a correct NAT forgets one flow in seven, calm and behind a queue that serves a third of the load. The set of flows that is reported
must equal the set that was planted and outlives the listing, to within 3 ms of its time. Taking out any one of the three signs of dropping makes a test fail.

On a real cluster, we ran the traffic of `harborline.toml` on 4 nodes at `--pace 2 --scale 0.25`, silenced it for 4 s, and meanwhile listed and then ended (`keel flows kill`) all the flows
of eight external addresses. Eight seconds of load followed, so that many of the ended flows would have expired just after it. The deadlines that `keel flows` had printed
say which flows were still due when their shard was read, to within the few milliseconds that the command took. One run of each:

| Judge | Load | Ended | Live when the load ended | Due when listed | Reported | Missed | Wrongly reported |
|---|---|---|---|---|---|---|---|
| New | Calm | 9,701 | about 4,000 | 4,026 to 4,039 | 4,036 | 0 | 0 |
| New | Ten times the new flows; 75% of packets lost in the last second | 9,698 | about 4,100 | 3,935 to 3,947 | 3,945 | 0 | 0 |
| Old | Calm | 9,768 | about 4,100 | | 2,908 | about 1,200 | |
| Old | The same overload; 50% lost in the last second | 9,699 | about 4,200 | | 2,787 | about 1,400 | |

With nothing planted, at `--pace 3 --scale 1.2`, which lost 63% of its packets, 4.8 million flows were listed, and none was lost or unjudged.

**What went wrong.** Our first experiments ended the flows just after an overload. Ending them took so long that it overlapped the listing, and the cluster held many flows
whose packets had never come out, which are not live by the workload's definition. So there was no independent truth to compare with. But those runs showed that a flow which vanished after
answering its probes was called `counter_behind`; it is now a lost flow. One also left 41 flows unjudged. We believe that they were ended after the first listing and expired before
the second, while lost probes of other ended flows excused their own. That was not proved. No other run of Keel has had one. The Linux pair, at four times what it carries and after five false
failovers, had 467 beside 99,626 lost flows.

## What an independent check found
In two cases the new judge was less strict than the old one. Each now has a test.

- **A wrong counter or port was ignored if the flow was free to expire** before the last listing read it. That allowance is for a flow that may have been opened
  afresh, and nothing reopens one that has answered its probes.
- **In a calm run, one unrelated drop excused a flow that was listed but dead**, if it expired before it had three calm tries. The run only missed `probe_tries`.
  Such a flow is now unjudged, unless there was overload. To call it lost would accuse a flow that was there and unlucky. Overload is a share as well as a count,
  since ten drops among a million probes explain nothing. Both thresholds were chosen by reasoning, not fitted.
  We first took any run that missed `loss` as overloaded. But the planted flows' own packets, 0.1% of all, missed it and so excused them. It now takes 1%.

No test had combined real losses with dropped probes. Those that do now record every try and every drop themselves, and work out from them which flows must be reported.
Writing them showed a limit that remains: tries are exactly a second apart, so a dropper with a fixed period can hit the same flow every time. If it hits nothing else, that flow is called lost, as the old judge would have too.

## The generator's threads
One thread, against four nodes with small tables:

| Workload | Packets/s | The generator's own p99 |
|---|---|---|
| `harborline` | 2.9 M | 0.11 ms |
| `hot-pool` | 2.2 M | 0.09 ms; but 1.3 ms and void with 1.8 M a thread, at scale 1 and with the nodes overloaded |
| `full-size` | 0.65 M; 0.97 M | 0.08 ms; 0.41 ms |
| `broadband` | 0.5 M | 4.3 ms, and void |

Mixed sizes cost far more than bytes do. A batch holds one size, so twenty sizes on four nodes make eighty sends in a round, and a profile had seven tenths of each thread's time in them.

Taking every free CPU would be simplest. But each thread gathers its own batches, so the nodes would be sent shorter ones, and the project's number would depend on the size of the machine.
So `keel-load/src/net/demand.rs` estimates a thread's work, and takes the fewest threads that have room to spare. `harborline.toml` keeps the threads that it had at the paces
that we publish, and a test holds it to that. The costs were fitted on one machine, roughly; a CPU of half its speed would need `--threads`.

On 14 CPUs, with the rest of the machine busy, full runs at pace 0.5 of `broadband` (6 threads), `hot-pool` (5), `pause-then-kill` (2) and `surge` (8, of the 15 called for) were none of them void.
