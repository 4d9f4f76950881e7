# After a power loss, a further collector misses its whole backlog

**Mended.**

**Found by** an independent test of the log's disks and collectors. It got none of 600 blocks.

**Cause.** The cursor was rewritten each second without a sync, and one that was empty or unreadable was taken for that of a new collector.

**Fix.** It is written only when it has changed, and synced. One that cannot be read is waited for, and a damaged one begins at the disk's first hour.

A replaced disk has no cursor either, so a collector that was down while both disks of an event were replaced missed it. Such a disk now begins where the other nodes have got to, which is in [the chronicle](../0630-a-chronicle-beside-the-log.md). What is over a day old by then is named instead.

**Test.** `a_damaged_cursor_is_not_taken_for_that_of_a_new_collector`, `a_new_disk_sends_what_the_others_have_yet_to_deliver_and_names_what_is_too_old_for_that`.

**Cost.** Two syncs for each advance.
