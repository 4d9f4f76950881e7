# `keel forget` called a disk safe that it had not read

The command asked the other nodes whether they missed anything, and then said that what the node had was on two other disks. They can miss only what they have heard of. A log that ended under 0.2.0 has no mark in `known-logs-*`, so with its other disk emptied and the nodes restarted, its last copy was called safe. The last seconds of any log could go the same way.

Three fixes had each added a witness: the numbers, the last listing, the marks. None can be complete, since the others hold the same bytes whether or not the forgotten disk has one more log.

The command now says that of a disk only with `--folder`, after it has compared each line. Without it, it says to keep the disk. Its exit status still tells whether the next node may be stopped.

It copies what the others lack. Only to compare would fail after most kills, since the last checkpoint is often on one disk, and would leave the operator nothing to do but keep the disk for good.

Tests: `an_ended_log_that_an_earlier_release_wrote_is_salvaged_into_two_zones`, `a_folder_is_not_salvaged_unless_it_and_two_disks_can_be_read`, and the end of the lab's `forget_misses_an_ended_log_whose_other_copy_was_lost_after_the_node_stopped`.
