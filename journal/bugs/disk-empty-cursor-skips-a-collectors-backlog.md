# After a power loss, a further collector misses its whole backlog

**Mended**, but for one history, which is open: a replaced disk has no cursor, so a collector that is down while both disks of an event are replaced in turn misses it, unless it is of the present hour.

**Found by** an independent test of the log's disks and collectors. It got none of 600 blocks.

**Cause.** The cursor was rewritten each second without a sync, and one that was empty or unreadable was taken for that of a new collector.

**Fix.** It is written only when it has changed, and synced. One that cannot be read is waited for, and a damaged one begins at the disk's first hour.

**Test.** `a_damaged_cursor_is_not_taken_for_that_of_a_new_collector`.

**Cost.** Two syncs for each advance.
