# Expiry through faults: write the time into the flow

## The problem
No deadline was ever rewritten. So each verdict on a flow past its deadline was worked out from four histories: the shard's outages, the node's cuts, the cuts that an earlier owner had told of, and the last eight policies.
Eight known issues lay where those disagreed: three outages in turn, a timeout that was lowered or raised after one, an outage of two weeks, a suspicion with an outage, a quota that was nearly full, and a keepalive that was lost in a failover.
Three more were found by faults on real processes: a node that stutters kept its flows open for good, a dormant flow passed a later rule, and dormant flows refused a burst that was within its quota.

## The options
| | Result |
|---|---|
| Mend each corner | That is how the four histories came about. Each patch had made about one more bug |
| Always keep flows until their room is needed, and judge the far end by one clock of service | Modelled, and not built. One clock cannot be right in a partial fault: if it runs on, a server that speaks first after a router's reboot is shut out, and if it stops, one dead router holds the whole firewall open. Tables stay full. It alone covers loss that no node sees |
| **Credit.** When a known fault ends, move the deadlines that it hit, through the log, and forget it. After any fault, let flows that are due sleep for a timeout | Built. [guarantees.md](../docs/reference/guarantees.md#2-survival) has the promise |

## What was decided while building it
| Question | Tried or weighed | Chosen |
|---|---|---|
| Where is the bit that says "has had its whole timeout"? | `ShardTime::after` setting the lowest bit: one more instruction for each packet, and it changed the frozen samples of format 15, and the log's count, which uses its deadline as a clock | Timeouts are odd, and from format 16 the time that a function sees is even. No instruction is added. The upgrade makes old deadlines odd |
| Which policy does the walk go by? | A snapshot from the fault's end, which every function would have to provide | The present one. The walk takes seconds at most, so that is as if the policy had changed just before the end |
| Does expiry wait for the walk? | The model's does. Faults that keep ending would starve it | No: it works out the same sum, as a packet does |
| Does a short break still put off the far end? | The model's does not | Yes, by its length, as before. Otherwise the old tests of breaks would have had weaker successors |
| How does a new flow find a sleeper? | Giving way at the sleeper's own alarm (the old way: 537 of 900 flows of a burst were refused). A list made on demand (a pass through the table for one packet). Ending sleepers before the packet is judged (a scan would end them). Trying the packet again (a reassembled one is gone) | An ordered set on every copy, and ending them within the packet's own transaction |
| A block can have more sleepers than a transaction's 16 kB | Refusing the packet, and going on at the next | `Transaction::end_step`, at which the writer may end a batch |
| A fault of weeks | Capping the shard's clock, which also dates the log | Sleepers' deadlines are kept three or nine days back, and a stop of six days restarts every timeout whatever the deadline says |
| An owner that is stopped for a while | Any gap of 100 ms was a break | Only what exceeds `hold_ms`, unless a packet went stale. Any gap still lets flows sleep, which admits nobody |
| A node dies that held no copy of the shard | Nothing | Every failover lets the flows of all shards sleep, since the routers had sent that node packets of each |

## Wrong guesses
- A new owner first dated a cut that was not in its notes by when it saw it. The model check found three histories in 1,500 in which a flow then lost up to a second. It now dates it from when the shard last served.
- The notes first had a suspicion that had just ended as one in force. Each takeover then kept it for three more seconds, and a later partition was dated from it (in 6,000 histories).
- Stale drops were first counted at the turn after the drop. But a worker that wakes has its turn before it looks at its gate, so the stop was counted as 10 ms.
- Notes of format 15 first counted as a fault by themselves, so every planned move made flows sleep. The test of all settings found it.

## What sleeping costs
`harborline-failover.toml` at scale 0.02 and pace 1, on four nodes over VXLAN, one run each, reading `table_records_used` every 4 s. It has a kill and a pause, and its UDP timeout is 30 s.

| Records, of 376,320 | Before | With sleep |
|---|---|---|
| With no fault | 140,800 | 143,000. Flows now end 300 ms after their deadline, and not 100, so that a fault can be seen first |
| Most, 30 s after a failover | 142,300 | 207,700, which is 46% more |

No sleeper had to give way, none woke, and the run had no breach. The growth is the timed-out UDP flows of one timeout. The machine was crowded, so its times say nothing.

## The model
`keel-state/tests/protocol/histories` plays random faults against the real engine, and a judge bounds each flow from both sides by the true history. The `rule-09-*` variants plant the mistakes that a model of the design had been tried with.
It leaves out TCP, ports and quotas, which the NAT's `sleep` tests have for each kind of flow, and faults of days, which have tests of their own.
