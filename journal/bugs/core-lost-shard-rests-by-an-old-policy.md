# `keel apply` passed over `nat.port_rest_s` in silence

**Found by** an independent record of clients' traffic under faults. One `keel apply` raised `nat.port_rest_s` from 1 to 120, and changed a quota. Two nodes then crashed. Their shards opened after 1 s, 41 to 49 ports went to other subscribers, and those got the old flows' answers.

**A wrong guess.** The control thread is told the rest only as it starts, so it was told with each policy too. That changed nothing, and was taken out.

**Cause.** The rest is no part of the policy. It takes a restart of each node, as the manual says, so the shards rested for the time in force. But `keel policy show` prints it among the policy's settings, and `keel apply` spoke of "other settings" only if nothing else had changed.

**Fix.** The command names each setting of those sections that it does not apply. To make the rest part of the policy would be a new feature.

**Test.** `apply::an_edited_setting_that_takes_a_restart_is_named`. **Cost.** The command builds two more plans.
