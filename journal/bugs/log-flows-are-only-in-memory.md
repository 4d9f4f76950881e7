# The events of flows were only in memory

A lost datagram, or a quick rolling restart beside a collector that had hung, lost events for good. A dead collector refused new flows from half of `log.backlog`.

They now reach two disks, and are sent from there: see [the design](../0185-flows-on-two-disks.md).

Tests, on real collectors: `flows_that_a_hung_collector_never_read_outlast_a_quick_rolling_restart`, `flows_outlast_a_dead_collector_and_their_owners_disk_and_are_kept_as_configured` and `udp_is_warned_of_and_nfdump_is_sent_again_what_it_never_got`. Those of `block_log/flows/tests.rs` cover the disks.

No node can notice a lost datagram. One that was read and one that was dropped are equally silent.
