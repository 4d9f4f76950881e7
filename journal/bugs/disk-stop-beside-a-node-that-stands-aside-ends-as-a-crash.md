# With three copies, a stop beside a node that stands aside ends as a crash

**Mended.**

**Found by** an independent test of the log's disks and collectors. Of four nodes with three copies, one freezes for 0.7 s in every 1.8 and stands aside. Another that is told to stop waits for a minute, and exits as if it had crashed. No flow is lost.

**Cause.** A planned move never leaves fewer complete copies than are wanted, and gives one only to a node that is in the routes and past its probation.

**Tried.** The node that stands aside returned to the routes for the stop, as a drained one does. That passed in simulated time with a link that flapped gently. On real processes the stop still took 63 s: each freeze is an eviction, and the probation had grown to 16 s. It only brought an unwell node back into the routes, so it was undone.

**Fix.** `Reconciler::lets_leavers_go`. If too few nodes will stay for all the copies, not counting those that stand aside, a backup that is stopping is dropped from an entry that keeps two sound, complete holders. Nothing chooses it again meanwhile. Rule 8 asks for two complete copies, so it stands as it was. The entry is the one that the failover wrote a minute later. The model was not extended to it.

**Test.** `a_node_that_stops_is_let_go_although_the_only_place_for_its_third_copies_stands_aside`.

**Cost.** The shards are on two copies a minute sooner.
