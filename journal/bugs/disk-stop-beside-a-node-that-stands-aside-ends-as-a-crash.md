# With three copies, a stop beside a node that stands aside ends as a crash

**Mended.**

**Found by** an independent test of the log's disks and collectors. On four nodes the stopping one waited for a minute.

**Cause.** Copies move only to a node that is in the routes. A drained node returned to them for that, and one that stood aside did not.

**Fix.** Both ask `is_needed_for_a_stop`.

**Test.** `a_node_that_stands_aside_takes_the_third_copies_of_one_that_stops`, which failed before.

**Cost.** The unwell node is in the routes while the other stops.
