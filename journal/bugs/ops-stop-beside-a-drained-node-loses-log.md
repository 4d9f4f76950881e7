# A stop of the whole cluster loses the log's last events if a node is drained

**Mended.**

**Found by** an independent test of the operator's tools. The stop took over a minute, and 25 to 45 blocks that packets had used were on no disk.

**Cause.** A node finished its log only if every other had the duty `Leave`. A drained node keeps its duty, a dead one changes none, and while etcd is down nobody does. The way out after a minute finished nothing.

**Fix.** A node that exits with shards always finishes the log first, whatever the reason. Heartbeats say who has been told to stop, so the whole cluster's stop is seen without etcd, and a drained node that is out of contact is not waited for. A serving node that is out of contact still is, for the minute: it may only be paused, and could then take the shards.

**Test.** `all_know_that_all_are_stopping_although_no_duty_says_so`, `a_node_that_is_out_of_contact_is_waited_for_unless_it_was_drained`, and in the lab `they_do_so_beside_a_drained_node` and `they_do_so_while_etcd_is_down`.

**Cost.** One byte in each heartbeat of format 17. A node that cannot give its shards away refuses new flows for its last 3 to 13 s.
