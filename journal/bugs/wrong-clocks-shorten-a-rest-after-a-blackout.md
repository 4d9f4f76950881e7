# Wrong clocks or hung disks shorten a rest after a blackout

- **What was seen.** A node that was down for a minute counted eleven, if its clock was ten minutes ahead after the reboot, or its disk had taken no write for as long before. If all of a shard's nodes did, its ports had no rest.
- **Cause.** The downtime was the wall clock's time since the last note.
- **Fix.** By default it is also bounded by the time since the server booted, and is zero if there was no reboot. No run outlasts a reboot, whatever the clock and the disk say. The wall clock still bounds it too, since a disk may have been moved to a server that has been up for long.
- **Cost.** After a long blackout, or a long stop of every node, service returns up to `nat.port_rest_s` later. `node.trust_wall_clock` gives the old count.
- **Test.** `last_run::a_wrong_clock_or_disk_adds_nothing_to_a_blackout`, which was the expected failure.
