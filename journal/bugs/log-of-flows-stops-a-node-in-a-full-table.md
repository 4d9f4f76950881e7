# The log of flows stopped a node in a full table

**Mended.**

**Found by** [the audit of what can stop a node](../0611-what-can-stop-a-node.md).

**How it showed.** An IPv6 prefix is removed, and added again with another `subscriber_length` before its flows have been rejudged. With the table full, a SYN on the ports of one of those stopped the owner, if the old subscriber's first address was in a class that logs flows and the sender's was not.

**Cause.** Room for the event was checked by the sender's class. The connection inherits the old record, and is logged by that one's.

**Fix.** Both classes are asked.

**Test.** `flow_log::no_connection_opens_without_room_for_its_event_while_its_prefix_is_cut_anew`.

**Cost.** One comparison for a flow that replaces another.
