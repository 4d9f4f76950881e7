# A short outage woke every dormant flow

An independent test of the core found it, before any release had dormant flows.

- **Seen.** With two nodes dead, a router was away for 1.2 s. 100 of 100 flows that had been idle for seven timeouts then let their far ends in.
- **Cause.** An outage, or any known cut, gave a whole timeout to every record that was still there.
- **Fix.** Every dormant flow is marked, and not only one that shares a port. A marked flow is still kept by later faults, but only its subscriber or a known partition wakes it.
- **Test.** `partial_outages::a_later_fault_wakes_no_dormant_flow_unless_it_is_a_partition`.
- **Cost.** One change in the log for each flow that falls dormant. There is no mark before `keel upgrade finish`, nor in the load balancer, so the fault remains there.

Independent tests found three more faults where an outage keeps a flow beyond its deadline.

| Seen | Cause | Fix | Test in `partial_outages` |
|---|---|---|---|
| With two nodes dead, ports were given out again with no rest | A dormant flow's rest counted from its deadline, though an outage had kept it live for longer | The deadline is put off as the flow is marked | `a_dormant_flows_port_rests_…` |
| A query's answers passed, and ICMP errors about them did not | No error passed after the deadline, which an answer does not put off | An error passes while the flow is live, and not while it is dormant | `an_error_passes_about_an_answer_…` |
| A timeout that was raised kept idle flows that had opened after the outage | A flow's last packet is taken to be its deadline less today's timeout | See [its own page](record-longer-timeout-revives-flows-after-an-outage.md) | `a_longer_timeout_…` |

**Where there is no mark**, a further fault that is still in force now only [suspends](record-ipv4-down-stops-ipv6-expiry.md) a dormant flow, but its end wakes it. Format 14 is frozen, and its owners would never take a mark off.
To go by the deadline instead would shut out the far end of a flow that an earlier outage had kept live beyond it.
