# A new collector misses the first flows of its first hour

**Mended.**

**Found by** an independent test of the log's disks and collectors. It lacked all 500 that had opened after the full hour.

**Cause.** A segment is filed under the hour in which it began, and stays open for ten minutes.

**Fix.** The first cursor begins an hour earlier, behind the segments that ended in that hour.

**Test.** `a_new_collector_gets_a_segment_that_began_before_its_first_hour_and_went_on_into_that`.

**Cost.** It also gets up to ten minutes of the hour before.
