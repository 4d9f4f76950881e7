# 0055: Flows outlast an outage of their shard

## The problem
Four nodes were split two and two for 450 s, with default timeouts. The lighter side left the routes, and 16 of 96 flows whose ends sent every second came back with other mappings.
Their owner was well, its log was committed, and it got no packets. So it expired them.

The same happens in every state in which a shard's clock runs and its packets do not get through:

| State | What the owner sees |
|---|---|
| It has left the routes, or no node has a router | Its control thread says so |
| Its backup is gone, and etcd is down. Or acknowledgements come too late | Its log is not committed in time. The expiries wait in the log, and count when it moves again |
| The retained log is at its bound | It expired nothing, but then everything at once |
| It is paused, or its worker has hung | Nothing, until it wakes and every deadline has passed |
| There is no owner, or a new one waits for a kept copy | The next owner's clock has run on |

## The decision
All of these are one thing: **a gap between two moments at which an owner served**. An owner notes that it serves at each turn of expiry, if its node has a way to the routers and its log is committed in time.
A gap of a second is an outage. A flow is then kept until the shard has served for the flow's timeout, counted from the end of the first outage after its last packet. That packet's time is its deadline less its timeout.

The notes are a few words: when the shard last served, a clock that stands still in outages, and up to 16 ends of outages on both clocks. The owner sends them to each copy four times a second, outside the log.
**Any notes that an owner once had are safe to go by**, since stale ones only show a longer gap. So they need no acknowledgement, no undo and no room in a batch, and the model's states are the same.

| Option | Why not |
|---|---|
| Do not expire while withdrawn | It covers one row of five, and the flows expire the moment that the node is back. Tried |
| Stop the shard's clock | The log of port blocks dates its events by that clock, and must go on renewing them. And a flow would get back only what it had left, which is too little if its one keepalive was lost |
| Rewrite every deadline after an outage | As much log as a new copy, when the shard has just come back. It also needs a bit in each record, or repeated faults renew it for ever |
| Remember only the last outage | If each restarts the grace, a flapping link keeps every flow for ever. If none does, a second outage ends flows that have had no time to speak |
| Give a grace after every failover | Dead flows are most of a UDP table. To keep them for one more timeout doubles it, for a break that loses no more than 300 ms of packets |
| Put the notes in each batch, or in the log | 140 bytes of every batch, or a change that must be undone, filled and compared |
| Count a silent shard as cut off | An idle cluster would expire nothing |

With more than 16 outages within the longest timeout, the end whose loss adds least, in proportion, is forgotten. Its flows then count from the next.
In a test of endless outages, with 0.1 to 3 s of service in every 5, no record was kept for more than three timeouts of service.

## What went wrong on the way
- **A packet has no timeout at hand.** `is_overdue` is asked of records deep in the TCP code, with no plan. So while any outage is remembered, a record counts as live until the sweep has taken it, which is at most 350 ms later.
  A flow that an operator ends is marked by a deadline 12 days back, which no outage excuses. That is also the longest outage that keeps flows: `open_bug_an_outage_of_two_weeks_keeps_the_flows`. A deadline has 32 bits, and wraps.
- **Tests leap.** 45 tests of the NAT move the clock by minutes in one step, which now looked like a pause. Their network now credits a leap to engines that are not down. The simulator's bulk runs, which leap by days, run with no grace, and are as strict as they were.
- **The notes first went before the batches.** On the thin link of `a_new_copy_leaves_room_for_packets_on_a_thin_link`, their 33 bytes made the first round trip 2 ms and not 1. That doubled the copy's first window, and 21 of 300 packets went stale. They now go last.
- **A spared record's alarm is later than its deadline**, which no other alarm is. An independent check found that a connection which was reset in its grace so kept its port until the end of it. The general path now sets the alarm again.
  The fast path does not, so an alarm goes to the end of the grace only once the record is overdue, and that path declines it.
- **Every cluster began with an outage**, until BFD was up. A shard with no flows now notes none.

## What is left
- A flow whose only packet in a timeout falls in a break of under a second expires, as it would after any loss.
- If both sides of a partition stay in the routes, each shard gets some of its packets and sees no fault. To its nodes that is the same as two crashes, and to suspend expiry for those would fill every table.
- For one timeout after an outage, a shard may hold twice its usual flows, and refuse new ones if it has no room for that.

## Tests
`outages` in `keel-state`, in `keel-functions` and in the lab. `keel-sim --outages` has seven kinds of fault outlast the timeouts, twice, with a crash in the grace, and then takes the routers away five times: flows that keep trying must keep their mappings, and idle ones must go.
In every other run, the simulator's judge lets a flow outlive its timeout only on an owner that is new, or has had a break. The bench excuses only external addresses that lost packets for half a second, and the audit only shards with such a gap.
Three bugs are planted: `rule-09-expiry-in-outage`, `rule-09-grace-lost-in-failover` and `rule-09-grace-restarts`.
