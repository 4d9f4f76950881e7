# The bench tries no expired flow after an outage

**Mended.**

- **Found by** an independent reading of the judges.
- **How it showed.** After half a second of loss the bench sent no packet of an expired flow for a timeout, and did not say so. A NAT that revived every ended flow after an outage passed.
- **Cause.** The excuse went by the address and the time, and not by whether the flow had been live when the outage began.
- **Fix.** Only flows that an outage can have prolonged are spared. The report counts them, and a run that spared most misses `expired_sent`.
- **Test.** `an_outage_revives_no_flow_that_had_ended_before_it`, `a_run_that_withheld_most_packets_of_expired_flows_says_so`.
