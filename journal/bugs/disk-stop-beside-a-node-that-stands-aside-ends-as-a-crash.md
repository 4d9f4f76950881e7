# With three copies, a stop beside a node that stands aside ends as a crash

**Open.**

**Found by** an independent test of the log's disks and collectors. Of four nodes with three copies, one freezes for 0.7 s in every 1.8 and stands aside. Another that is told to stop waits for a minute, and exits as if it had crashed. No flow is lost.

**Cause.** A planned move never leaves fewer complete copies than are wanted, and gives one only to a node that is in the routes and past its probation.

**Tried.** The node that stands aside returned to the routes for the stop, as a drained one does. That passed in simulated time with a link that flapped gently. On real processes the stop still took 63 s: each freeze is an eviction, and the probation had grown to 16 s. It only brought an unwell node back into the routes, so it was undone.

**Left to try.** Let a node that stops be dropped from an entry that keeps two complete holders in two zones. That changes rule 8, so it needs a model check.

**Test.** `disk-stop-beside-a-node-that-stands-aside-ends-as-a-crash`, which is expected to fail.
