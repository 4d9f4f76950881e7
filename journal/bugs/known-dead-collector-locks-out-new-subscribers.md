# known-dead-collector-locks-out-new-subscribers

## How it showed

An independent test of the logs found it. With the collector down, new subscribers were refused once the backlog was full, though every event was on two disks. The manual admitted it.

## Cause

An event could wait for the collector only in its shard's table.

## Fix

Once no peer will deliver, and a shard's backlog is a quarter full, the node and a peer add the events to files of arrears, and the shard lets them go. Each feeds its files to its replay, so they get the same safeguards as any delivered event.

Other options:

- To send from the log's own files needs a durable mark of what is owed on every disk that has, or is later given, the lines.
- The files that peers already keep hold only the last 300,000 events.
- To have only one node send needs word of each delivery to the other, and a takeover. Repeats are allowed, so both send.
- To defer at once would double the load of a collector that is merely slow for a moment.

Flows are not deferred, since destinations are promised to be on no node's disk.

## Test

The lab's `a_dead_collector_locks_nobody_out_and_gets_what_it_missed_though_the_owner_is_lost`, and tests in `replay.rs` and `courier_tests.rs`. The lab's test of a full backlog now fills it by breaking every disk.

## Cost

A new errand, in format 15. 40 bytes on two disks for each event, with no bound. The collector gets those events twice.

## What a second test found

An independent test of this fix retired two nodes while the collector was down. Each `keel forget` succeeded, and the collector never got what those two owed it: neither the scrub nor the command knew of the arrears. A node that has arrears now warns, and the command then forgets the node but fails. It does not wait, since an outage may last hours. The test is `forget_vouches_for_nothing_while_events_wait_on_disk_for_the_collector`. The arrears are still not copied again.
