# A collector that stores late loses events with no warning

**Mended.**

**Found by** an independent test of the log's disks and collectors. A collector on TCP dies with more events in its memory than a node sends again. They are lost to it, and nothing warns.

**How it shows.** One fault. The collector reads 300 flows and then 330,000 more from one node, stores none, and dies. A new one starts.

- Expected: The new one gets the 300, or `keel status` says that a period may be missing and that `keel resend` repairs it.
- Got: It never gets them, and no warning is left once it is connected. The disks have them.

**Cause.** `Cursors::handle_deliveries` (keel-cgnat/src/block_log/flows/export.rs) takes for read whatever lies `KEPT` events back, and so do `Unstored` (replay.rs) and `Progress` (tail.rs). Nothing records that a connection ended with earlier events in doubt.

**Fix.** Each of the three notes the times of what a connection has delivered in its last hour (`recent.rs`). When it ends, those that will not be sent again go into [the chronicle](../0630-a-chronicle-beside-the-log.md). `keel status` names them until `keel resend` has sent them.

**Test.** `flows_that_are_too_many_to_be_sent_again_are_named_when_their_connection_ends`, `blocks_that_are_too_many_to_be_sent_again_are_named`, `a_gap_outlasts_its_node_and_is_named_until_all_of_it_has_been_sent_again`.

**Cost.** Where a node sends over 83 events a second, each restart of the collector draws the warning, though it may have stored everything.
