# A rebuild sends old events under the new name

**Open.**

**Found by** an independent test of the log's disks and collectors. After a rebuild, the collectors get the old cluster's events again, under the new cluster's name.

**How it shows.** No fault. 300 subscribers open logged flows, and both collectors get their events. The cluster is rebuilt as docs/operate/policy.md says, with a new `cluster.name`.

- Expected: A collector that removes identical messages has each event once.
- Got: It has each block and each flow twice, once as "keel" and once as "second", which did not exist at the event's time. So one block seems to have been assigned by two clusters.

**Cause**, by reading. `Syslog::of` (keel-cgnat/src/block_log/syslog.rs) takes the name from the running node's file, and neither the spools, the segments of flows nor `Tail`'s cursors say which cluster an event is from. `keel resend` does the same.

**Test.** `disk-rebuild-sends-old-events-under-the-new-name`, which is expected to fail, in `open-bugs/cases`.
