# Lowering a timeout after an outage ends the flows that it kept

Found by an independent test of what subscribers do. An outage swallowed 20 flows' keepalives, and `udp_s` then went from 12 to 3. All 20 ended at once. 0.2.0 keeps them.

- **Cause.** The [fix for a longer timeout](record-longer-timeout-revives-flows-after-an-outage.md) never gave a record more than today's timeout. Outages were also forgotten by today's longest.
- **Fix.** A deadline that only a longer timeout can have set counts with that one. Outages and cuts are remembered for the longest timeout of the plans that are still known.
- **Test.** `partial_outages::a_shorter_timeout_does_not_end_the_flows_that_an_outage_has_kept`.
- **Cost.** Each turn of expiry looks at up to nine plans for their longest timeout. It was not timed.
- **Still open.** A deadline that either timeout can have set counts with today's: `open_bug_a_shorter_timeout_takes_no_time_from_a_flow_that_is_not_yet_due`. Such a flow lives until its own deadline, which is at least the new timeout after the change.
  To take the longer one would give it to every flow that opens after the change, and let their far ends in. A record has no room to say which it had. A next owner goes by today's timeout for all.
  So no rule that reads only the record can be right: after a change from 60 s to 5, a packet 20 s before it and one 35 s after it leave the same bytes. A fix must rewrite every such deadline at the change, through the log. That was not built.
  The flow always has at least the new timeout of service.

**Mended since** by [expiry by credit](../0175-expiry-by-credit.md). The test is `a_shorter_timeout_takes_no_time_from_a_flow_that_is_not_yet_due`.
