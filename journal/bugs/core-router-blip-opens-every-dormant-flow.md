# A short outage woke every dormant flow

An independent test of the core found it, before any release had dormant flows.

- **Seen.** With two nodes dead, a router was away for 1.2 s. 100 of 100 flows that had been idle for seven timeouts then let their far ends in.
- **Cause.** An outage, or any known cut, gave a whole timeout to every record that was still there.
- **Fix.** Every dormant flow is marked, and not only one that shares a port. A marked flow is still kept by later faults, but only its subscriber or a known partition wakes it.
- **Test.** `partial_outages::a_later_fault_wakes_no_dormant_flow_unless_it_is_a_partition`.
- **Cost.** One change in the log for each flow that falls dormant. There is no mark before `keel upgrade finish`, nor in the load balancer, so the fault remains there.
