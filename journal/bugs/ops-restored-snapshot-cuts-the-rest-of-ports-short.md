# A restored snapshot cuts the ports' rest short

**Mended.**

**Found by** an independent test of the operator's tools. With no node running, a snapshot from before `nat.port_rest_s` was raised to 60 gave ports to others after 13 s.

**Cause.** Only etcd and the nodes' memory knew which rest had been in force.

**Fix.** The note of a node's last run has the longest rest that its ports may need. The next run treats that as a policy which has just been replaced.

**Test.** `a_snapshot_from_before_the_rest_was_raised_cuts_no_rest_short`.

**Cost.** That rest is counted from the node's start, whatever its downtime.
