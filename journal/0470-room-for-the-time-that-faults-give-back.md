# 0470: Room for the time that faults give back

## The problem
On [48 machines](0390-every-fault-on-48-machines.md), outages gave 794 M records more time, and 322 M packets found their table full. A sleeper gives way to a new flow. Could a flow that has been given time back do so too?

## It cannot
Take a full table, an outage, and a flow whose last packet came nearly a timeout before it. Then a new flow asks for room.

| Either | Or |
|---|---|
| The flow's server sent into the outage, and sends again just within a timeout | The flow had ended |
| Promise 2 says that the packet gets in | The new flow is refused for nothing |

The owner has seen the same packets in both. Any rule that takes the room breaks the promise in the first, so none was built. Less time than a whole timeout fails the same way.
`a_flow_that_got_time_back_keeps_its_room_from_a_new_one` pins that the older flow wins.

## So how much room does it take?
One shard in simulated time, with ten new UDP flows a second of one packet each, the default timeouts, and faults for 1,100 s of service. With no fault it holds 4,207 records. Flows refused, of 16,000:

| Outages | Most records that cannot give way | `flows.max` 4,942, which is 85% full | 7,200, which adds a timeout of flows | 7,600 |
|---|---|---|---|---|
| One, of 1.2 s | 7,205 | 2,271 | 6 | 0 |
| 1.2 s after every 300 s | 7,150 | 3,328 | 12 | 0 |
| 1.2 s after every 60 s | 6,005 | 2,259 | 0 | 0 |
| 20 s after every 60 s | 6,005 | 2,070 | 0 | 0 |
| 1.2 s after every 4.8 s | 6,005 | 2,025 | 0 | 0 |
| 1.2 s and a takeover, after every 1.8 s | 13,955: none ended | 9,062 | 6,804 | 6,404 |

**The wrong guess** was that repeated outages add up. The first is the worst, and costs one timeout of UDP flows. Further ones give back only time in which no flow opened.
The last row is [an open bug](bugs/outages-that-takeovers-follow-fill-the-table.md). The 48 machines had several failovers a second, so they may have met it, but that was not shown.

## What was changed
`keel init` now leaves room for one more timeout of UDP flows, where its 15% does not. With the default timeouts it does: most flows are TCP connections that finish, and get no time back, so one outage at the peak makes a table 96% full.
That is within the table's reserve, so its heavier subscribers can be refused. It has since been made to [leave room for that too](bugs/init-table-reaches-its-reserve-after-one-outage.md).
