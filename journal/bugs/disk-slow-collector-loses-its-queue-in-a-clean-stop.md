# A slow collector loses its queue when the cluster stops

**Mended.**

**Found by** an independent test of the log's disks and collectors. It never got 45,000 blocks that had waited in memory for over two minutes.

**Cause.** Events went to the disks only after 12 s with no delivery at all, and each delivery began that time again. Nor did a collector count as slow while it acknowledged each write within 2 s, however many waited for their turn. A start sends only the log's last two minutes again.

**Fix.** An event's own age decides: every one that is 12 s old and not delivered goes to two disks, even if a peer has offered to send it. A collector is behind while any event has waited for 2 s to be written. So whatever is only in memory lies within those two minutes, after a blackout too. One cursor over the files in place of the spools was weighed, and not built: both disks would send every event, and nodes of the last release need their peers to answer the spools' errands.

**Test.** `every_overdue_event_goes_to_two_disks_although_others_are_delivered_or_a_peer_takes_some` and `a_collector_that_acknowledges_each_write_is_behind_while_others_wait`.

**Cost.** A collector that is over 12 s behind gets those events twice.
