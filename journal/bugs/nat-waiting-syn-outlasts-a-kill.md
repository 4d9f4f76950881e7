# A waiting SYN outlasts `keel flows kill`

- **Found by** an independent test of [the fix that lets a SYN wait](nat-callers-syn-has-no-record.md), which caused it.
- **How it showed.** After the kill, the subscriber's SYN-ACK opened the flow again on its old port, and strangers were let in by it.
- **Cause.** `Middlebox::end` removed the flow's former connections, but not the SYN that waited beside them.
- **Fix.** It removes that too.
- **Test.** `tcp_waiting::a_syn_that_waits_is_killed_with_the_flow_on_its_ports`.
- **Cost.** One more look-up for each flow that is killed. A SYN whose old flow has gone altogether belongs to no flow, so no kill finds it. Its answer is judged as a new flow, by the rules then in force.
