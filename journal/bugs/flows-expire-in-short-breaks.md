# Flows expire in breaks of under a second

The audit saw five flows expire in a failover, with at most 84 ms left. An independent test saw 50 live flows expire while six nodes on four CPUs failed over again and again.

**Cause.** A gap of under a second counted as service, however many there were.

**Fix.** The shard's notes keep a sum of its breaks, which falls by a quarter of the time that it then serves. A record outlives its deadline by that sum, so an idle flow is still under a second late. A sum of a second is an outage.
The sum follows the older notes in their message, where 0.2.0 does not look.

**Tests.** In `keel-state`, `outages::no_flow_expires_in_a_break_of_under_a_second`, `nor_in_a_failover_…` and `failovers_that_follow_each_other_closely_are_an_outage`.
The simulator's judge adds up gaps too, by its own count. The tests' network now takes a leap of over 100 ms for service, where it took one of 500.

**Cost.** A new owner's notes are up to 250 ms old, and that counts as a break too, also in a planned move. A worker whose turns are over 100 ms apart has outages, and so expires less.

**Still open.** A flow whose only packet in a whole timeout is lost in a break. To its owner it looks like any flow that ended before the break, so all of those would have to be kept for a timeout more after each failover.
If the packet went to a dead node that held no copy of the shard, every shard would have to do so. `open_bug_a_flow_whose_only_keepalive_is_lost_in_a_failover_goes_on` shows it.

**Why dormancy is no fix.** The shard gets the same packets from a flow whose keepalive was lost as from one that has ended. So the first can be kept only by breaking, for the second, the promise that an idle flow ends within a second of its timeout.
Dormancy would shut the far end out, but an ended connection's segments would still pass from inside, and its port and block would be held for another timeout after every failover and planned move. The simulator's judge allows that only after a suspected partition.
Nor would it save a flow whose keepalives come from outside. This was argued, and not run. A UDP flow already gets its port back if its subscriber sends during the rest, so with the defaults only keepalives over 210 s apart lose a mapping.

**Starved nodes still lose some flows.** Six memif nodes and three busy loops shared three CPUs for 35 s, and one port's MTU was too small for 4 s. Servers sent on 300 flows twice a second, with a timeout of 3 s.

| | Flows that expired, in each run | Failovers |
|---|---|---|
| 0.2.0 | 40 | 36 |
| With cuts, before this fix | 19, 108 | 28, 58 |
| After it | 8, 13, 6 | 27, 40, 35 |

Four nodes of 0.2.0 that were paused at random for 0.1 to 0.6 s lost none in 47 failovers. So failovers alone are not the cause of the rest. It was not traced.
The likeliest is that a flow's packets always go to one node, which stays in the routes and drops them as stale, while their shard serves. The lab's own routers were starved too.
A peer whose workers lag could count as a cut, but then every overload would keep ended flows. That was not tried. `open-bugs/cases/flows-expire-on-starved-nodes.py` shows it.

Four later runs counted what was sent. Every packet reached a node, and 24 to 31% were dropped as `drop_stale`, none of them from the wire's queue. The starved sender needed 0.7 to 1.7 s for a round, so two lost packets in a row ended a flow.
At most three records expired in each run. That points to packets that are lost in breaks, as above, but no single flow was followed.

**Mended since** by [expiry by credit](../0175-expiry-by-credit.md). The tests are `a_flow_whose_only_keepalive_is_lost_in_a_failover_goes_on` and `an_outage_of_weeks_keeps_the_flows`. A keepalive of the far end's that is lost so still shuts it out until the subscriber sends.
