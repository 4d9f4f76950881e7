# Making sleep cheap

## The problem
Since flows [sleep after a failover](0175-expiry-by-credit.md), the failover bench [missed its limits](0212-what-the-fixes-cost-a-failover.md). On 48 machines, opening flows took 30% of every worker for one UDP timeout after a single kill.

With the one condition in `Faults::vitality` switched off, the bench passed. So sleep was the whole cause. It cost in three ways.

| | Cost |
|---|---|
| All of a fault's sleepers are due at the same moment, one timeout after it. Expiry catches up as fast as it can, and each backup follows | An outage of 150 ms, ten seconds after the kill, with no change of the map |
| In a table over seven eighths full, each new flow searched 64 sleepers twice, at a cache miss each. A table that is sized for its traffic is that full even before the fault | About 10 µs for each new flow |
| Every copy kept every sleeper in a B-tree | Two walks down a tree on each copy, and 35 bytes outside the memory budget |

## The options
| | Result |
|---|---|
| Only those flows sleep that can have lost a packet | That is today's rule already. A flow that is due within a timeout of the fault has been silent since, and any such may have lost a keepalive |
| In a full table, a flow that times out does not sleep | Its port then rests for two minutes, in the record in which it could have slept. It frees nothing, and loses the flow |
| Falling asleep writes nothing | The quota's counts follow from the records on every copy, so some change must be logged. It takes the place of the change that begins a rest |
| Lists through the table, by subscriber | 8 more bytes for every slot, fault or none |
| **Expiry makes the room.** It looks at a sleeper when its port has rested, and ends it then if flows have opened in a table that is nearly full | Built. Those that timed out last still go first. A packet searches only if it reaches the table's reserve or would be refused |
| **A crowd leaves over 30 s**, in the order of its slots | Built. No packet wakes one meanwhile, and each gives way as before |
| **One byte for each slot** says which of 255 parts a sleeper is in. A part is sorted when a new flow first needs it | Built. A backup never sorts. At most 5 bytes a slot, which the budget counts, and none until a fault |

A subscriber's entry now counts its sleepers, in place of its cached hash, so that they do not bring it under the rate limit.

## Results
`harborline-failover.toml` with only the kill, `--nodes 4 --wire memif --scale 0.2 --pace 3`, which has the packet rate of pace 0.6. 12 EPYC vCPUs, beside other work; one run each.

| | p99, ms | Lost | Refused | Longest outage, ms |
|---|---|---|---|---|
| Before | 9.3 | 0.66% | 0.79% | 150 |
| Sleep switched off | 0.77 | 0 | 0 | 27 |
| After | 0.32 | 0 | 0 | 37 |
| Before, with `flows.max` cut to 1,750,000 | 39 | 4.0% | 27% | 196 |
| After, the same (void: the generator was late) | 7.6 | 0.14% | 2.4% | 61 |

In the last run all refusals were `table_full`. That table had no room for a second of flows, and a sleeper's port rests from a second after its timeout.

## What sleep still costs
Ns a packet for the whole engine, [in one thread](0251-a-flows-life-in-bursts.md#how-it-was-measured), against the same build with no fault (about 190).

| | At first | Now |
|---|---|---|
| While flows sleep, in a table that was 78% full | 25 | 15 |
| The same, in one that was 87% full | 70 | 39 |
| In the hours after that, until the longest timeout is over: 78% full; 87% | 4; 8 | 1; 1 |

The last row is of expiry alone. A fault *mattered* for the longest timeout, so every expiry worked out its record's vitality, and in a full table was looked at twice. It now first asks whether the record's own timeout is over.
The rest came from copying a record to ask for its timeout, from prefetching for a rest where a sleeper was removed, and from a count for each part, which was a cache miss.

## Left
A flow that a known fault has credited holds its record against a new flow, though it has most likely ended. On 48 overcommitted machines that refused 47 million flows. It cannot give way as a sleeper does, since the promise is that its far end gets in.

Sleepers that share a port are still counted in a B-tree on every copy (`occupancy/sleeping.rs`), outside the budget.
