# In a full table, a flow ended before its fault was seen

**Mended.**

**Found by** reading the exceptions to the second promise.

**How it showed.** A keepalive is lost in a fault just before the flow's deadline. With room, the flow becomes dormant. With a table, a pool or the subscribers' entries nearly full, it ended, and one fault lost a mapping.

**Cause.** Expiry waits 300 ms for a fault to be seen, by running that far behind the clock. While room was short it gave that up for all records, so that ports would be free in time.

**Fix.** It still rings to the millisecond then, but puts off a record that has an idle timeout until a fault would have been seen. Rests and closed connections, which are what frees a port, stay exact.
To end such a flow at once when a new one needs its room was weighed. That is the same loss, for 300 ms of a timeout of minutes.

**Test.** `sleep::so_it_does_in_a_full_table_if_the_fault_is_seen_only_after_its_deadline`. `flows_expire_exactly_in_a_table_that_has_room_only_for_the_backlog` pinned the old moment, and pins the new one as closely.

**Cost.** While room is short, one more alarm for each flow that times out, and 300 ms more of its record. A port of its own is free no later, since its rest counts from the end of the flow's grace.
