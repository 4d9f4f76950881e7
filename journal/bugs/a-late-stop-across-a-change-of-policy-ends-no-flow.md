# A late Stop that comes after a change of policy may end no flow

**Found by** the independent check of the promises. It is open.

**Cause.** A flow's last packet is worked out from its deadline and its timeout, so [no flow counts as silent from before the timeouts last changed](../0401-when-a-flow-was-last-used.md). A late message about an earlier time then ends nothing: 8 of 8 flows stayed.
A node that starts does not know when that was, and takes the last `keel apply` of any kind. So an edit that touches no timeout does the same if a node restarts too: 5 and 6 of 16 stayed, and none with the edit or the restart alone.

The present customer loses nothing. The last one's flows stay until they expire, or until the next account's Start if it was the Stop that was late.

**What to do.** `keel flows kill --subscriber ADDRESS`.

**A fix** would have the policy carry when its timeouts last changed, and what they were. A deadline that no packet can have set since then was set by those. It has not been tried.

**Test.** `open_bug_a_late_stop_across_a_change_of_timeouts` is expected to fail. None has the restart.
