# PEER destroyed a dormant connection

**Mended.**

**Found by** an independent test of homes' gateways and PCP.

**How it showed.** A keepalive by PEER was answered with success, and all the connection's segments were then dropped.

**Cause.** `hold_open` was a second path beside the packets'. It took a dormant flow for an ended one, and opened it again with a made-up SYN.

**Fix.** `middlebox/placeholder.rs` calls the stages that a packet passes: it wakes by `is_woken_by` and `check_place`, and opens by `clear_way`, `open_if_there_is_room` and `in_freed_room`. A new flow has no connection, and only a SYN fits that.

**Test.** In `pcp::`: `peer_wakes_a_connection_that_sleeps` and `the_flow_of_a_peer_has_no_connection_until_a_syn_begins_one`.

**Cost.** None.
