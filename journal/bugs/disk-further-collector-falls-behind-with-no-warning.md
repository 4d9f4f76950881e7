# A further collector falls behind with no warning

**Mended.**

**Found by** an independent test of the log's disks and collectors. It lacked tens of thousands of events that were over a minute old.

**Cause.** Only a write that waited for 2 s drew a warning, and each delivery ended that.

**Fix.** A separate warning stands while it takes over 20 s to send what the disk had. Each node notes in [the chronicle](../0630-a-chronicle-beside-the-log.md) up to when it has delivered, and a later file that it deletes is named as a period that the collector may lack.

**Test.** `a_collector_is_warned_of_for_as_long_as_it_is_behind`, `an_hour_that_is_deleted_before_a_collector_has_it_is_named_and_cannot_be_filled`, `a_segment_that_is_deleted_before_a_further_collector_has_it_is_named`.

**Cost.** None.
