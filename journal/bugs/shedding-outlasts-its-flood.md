# Shedding outlasts its flood

- **Found by** the lab's `overload::it_sheds_packets_and_causes_no_failover`, in 2 of 16 runs.
- **How it showed.** For seconds after a flood, an idle worker dropped a fifth of its packets. Its peers had recovered, so it stood aside as a slow node.
- **Cause.** A worker sheds whole reads until it has dropped its part of each queue. One long read leaves a debt of thousands of packets. The usual traffic then paid that, and each payment kept the shedding going.
- **Fix.** Only what is shed during a backlog prolongs it. The debt ends with it.
- **Test.** `overload::tests::shedding_does_not_keep_itself_going_once_the_backlog_is_gone`.
- **Cost.** None.
