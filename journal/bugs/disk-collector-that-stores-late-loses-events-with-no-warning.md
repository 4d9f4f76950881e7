# A collector that stores late loses events with no warning

**Open.**

**Found by** an independent test of the log's disks and collectors. A collector on TCP dies with more events in its memory than a node sends again. They are lost to it, and nothing warns.

**How it shows.** One fault. The collector reads 300 flows and then 330,000 more from one node, stores none, and dies. A new one starts.

- Expected: The new one gets the 300, or `keel status` says that a period may be missing and that `keel resend` repairs it.
- Got: It never gets them, and no warning is left once it is connected. The disks have them.

**Cause**, by reading. `Cursors::handle_deliveries` (keel-cgnat/src/block_log/flows/export.rs) takes for read whatever lies `KEPT` events back, and so do `Unstored` (replay.rs) and `Progress` (tail.rs). Nothing records that a connection ended with earlier events in doubt.

**Test.** `disk-collector-that-stores-late-loses-events-with-no-warning`, which is expected to fail, in `open-bugs/cases`.
