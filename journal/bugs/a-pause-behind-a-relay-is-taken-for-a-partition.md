# A pause that ends behind a relay is taken for a partition

- **What was seen.** Two nodes were paused, and one resumed with its link to a third cut. The third reported a partition, so flows that had ended meanwhile let their far ends in for a timeout.
- **Cause.** Only a peer's first heartbeat shows whether it was in the routes while it was lost. A node that got none, and reached the peer by a relay, assumed that it had been.
- **Fix.** A node that has had that heartbeat, and found that the peer was on no side, *excuses* it in its own heartbeats for a second. Others that had lost the peer pass that on, so it crosses any number of relays. It covers a node that was alone, too. An excuse lapses if the absence goes on for a second after it.
- **Not chosen.** A node could say for how long it has run. But a pause at the end of a real partition would then hide the partition, and relays would have to carry a time for each node.
- **Formats.** The field is format 16's. Until the upgrade is finished, the relay is taken for a partition as before.
- **Test.** `partition::a_paused_node_that_resumes_behind_a_relay_was_in_no_partition`, which was the expected failure, now with one relay and with two.
