# nat-late-syn-after-change-of-bypass

**Mended**, with what this leaves: a flow that may live keeps its translation (`no_number_of_syns_ends_a_connection_after_a_change_of_bypass_or_lets_a_stranger_in`).

## How it showed
An independent check read it in the code, and then showed it. Late copies of a whole connection have put a live one in a former record. `nat.bypass` changes for its ends, and one more late SYN comes. That SYN is dropped, and the live connection with it.

## Cause
The new flow needs another external end, so the old one's connections must go. An open connection in the flow's own record goes only for a SYN that comes twice. But where that record's had ended, the first SYN was enough, whatever else the flow kept.
The same went for a flow with one connection that had ended but was not finished, as after a lost RST of a server that uses SYN cookies.

## Fix
`Middlebox::give_up_connections` has one rule for all of these. The first SYN is noted and dropped. It prolongs nothing, and lets no challenge in. Only its repeat from inside ends the connections.
That opens the new flow at once, if the transaction has room: with at most one former connection, and no shared port. Otherwise the next copy does.

## Test
`tcp_former::a_late_syn_that_is_dropped_after_a_change_of_bypass_leaves_a_former_connection_alone` was the expected failure, and passes unchanged. It and `no_number_of_different_syns_ends_a_connection_…` were seen to fail without the fix.
`a_syn_that_is_meant_is_bypassed_by_its_third_copy_…` and `syns_from_outside_end_no_former_connection_…` pass with it and without.

## Cost
Just after such a change, a true SYN on those ports may need one retransmission more. A client that never repeats a SYN cannot use them until the old flow has timed out.

## What is left
Two late copies of one SYN still end the connections, in whichever record they are (`open_bug_two_late_copies_of_one_syn_after_a_change_of_bypass_leave_a_connection_alone`). The packets are those of a true SYN and its retransmission, which must get the new external end
(`tcp_late::a_former_connection_does_not_keep_a_new_one_from_being_bypassed`). While the same inside ends can have only one external end, the two need opposite actions. Two flows on the same inside ends would serve both. That needs other keys, and was not tried.

## Independent check
**Held.** 20,000 random histories, among them some with changes of `nat.bypass`, the log and full tables, had no panic and no leak. By reading, an answer to the SYN that was dropped opens nothing while the ends need another external end.
What is left is not shown to be impossible, but only so with the present keys, as it says.
