# Faults by their own records

## The problem
[Credit and sleep](0175-expiry-by-credit.md) were sound, but three of their inputs were guesses. A node inferred from a peer's first heartbeat what that peer had done while away. A worker dated a partition from the first suspicion of any.
And an owner handed its debts on in notes that nobody acknowledged. Independent tests showed each on real processes: a zone that merely came back let in every flow that had ended meanwhile.

## What a partition is
| Option | Result |
|---|---|
| Let others' excuses overrule the first heartbeat | Still a race: the heartbeat may come before the excuse. It is kept for format 16, whose heartbeats have nothing better |
| Each node tells when it was in the routes | A guest whose clock stands still in a pause would claim the whole pause. So the record must also say whom it could not reach |
| A list of spans, each with the set of lost nodes | Four spans and their sets do not fit beside a page of the map |
| **One span for each lost peer, sent only to that peer, and passed on for those behind relays** | Built. It is the last time of a second or more. The receiver keeps what its own record of the absence covers too |

A span counts back from its heartbeat, since the clocks have nothing in common. So it is taken only from a heartbeat that cannot have waited: not just after the receiver's own stall, and not with an old echo.
What is passed on counts its relays. Without that, two nodes would hand a dead peer's span back and forth, and each trip would move its end on.

In simulated time, on 4 to 20 nodes with two dead and links that return up to 500 ms apart, every node's start and end are within 300 ms of the truth, and a zone that had no links is told of by none.

## The notes
| Option | Result |
|---|---|
| Acknowledge them | Mends the made-up outage. They would still be out of step with the deadlines, so a walk could not be resumed |
| **Write them into the log** | Built, as a change that only begins a batch, so that a copy looks at one word of each. Each epoch begins with them, which serves new backups, and replaces any that were undone |

They are written only while the shard commits, or an idle shard with a dead backup would grow its log for good. The message beside the log, and its 255 bytes, go with format 16.

## Which faults let flows sleep
| Option | Result |
|---|---|
| A quiet TCP connection always sleeps for one more timeout | It needs no detection, and covers loss that no node sees. But every abandoned connection would keep its port and its block for four hours, with no fault, and UDP would still need the rest. Not built |
| **Any node that stops taking packets unasked** | Built. Each node sees that in the heartbeats, so no entry and no etcd is needed |

## Wrong guesses
- A debt left to the faults still in force all the time that they had lasted, as if it had ended with them. That was hidden while a partition was held in force for a second too long. With exact ends the model found 2 histories in 700 in which a far end was shut out early.
- A path that lost over 4% was trouble too. With a steady 2% its grade dips that far now and then, so flows slept with no fault, as the simulator showed. Only a dead path counts.
- The allowance for seeing a fault was to follow the failure timeout too. With a timeout of seconds, records would have stayed that long. A peer's silence now counts after 0.2 s, whatever the timeout.

## Histories that still look alike
These were weighed again, and none was built.

| One history | The other | Why Keel takes the side that it does |
|---|---|---|
| A far end's only keepalive was lost in a failover | The flow had ended | The lost packet may belong to any flow, and not only to those that were due in the gap. So to let it in is to let every idle flow in for another timeout after every crash, which changes far more verdicts than it keeps |
| Two silent nodes are cut off, with no beacons, and take packets | They are dead | If sleepers kept their room for that, a dead zone would fill every table within a few timeouts, and refuse all new flows until it was declared gone |
| A router that has said AdminDown has lost its routes | Its flows are idle | An echo shows that it forwards to the node, and not that it has routes for the subscribers |

A router with BFD but no BGP session was no such case, and is [since mended](bugs/bgp-router-without-sessions-gives-no-time-back.md).
