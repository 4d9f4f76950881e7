# A rebuild sends old events under the new name

**Mended.**

**Found by** an independent test of the log's disks and collectors. After a rebuild, the collectors get the old cluster's events again, under the new cluster's name.

**How it shows.** No fault. 300 subscribers open logged flows, and both collectors get their events. The cluster is rebuilt as docs/operate/policy.md says, with a new `cluster.name`.

- Expected: A collector that removes identical messages has each event once.
- Got: It has each block and each flow twice, once as "keel" and once as "second", which did not exist at the event's time. So one block seems to have been assigned by two clusters.

**Cause.** `Syslog::of` (keel-cgnat/src/block_log/syslog.rs) takes the name from the running node's file, and neither the spools, the segments of flows nor `Tail`'s cursors say which cluster an event is from. `keel resend` does the same.

**Fix.** [The chronicle](../0630-a-chronicle-beside-the-log.md) has the name and the blocks of each cluster that has used the folders, by time. Syslog names an event's cluster by that, and an earlier cluster's spools are read with its blocks.

**Test.** `an_event_keeps_its_clusters_name_through_rebuilds_and_on_a_new_disk`, `a_folder_of_an_earlier_release_names_its_cluster_in_its_checkpoints`, `what_an_earlier_cluster_owed_is_read_with_the_ports_that_it_had`.

**Cost.** None. A rebuild that was over before any node ran 0.4.0 is not known of.
